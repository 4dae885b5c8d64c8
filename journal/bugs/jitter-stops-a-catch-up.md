# On a path that jitters, a desk never catches up

Status: open

**How it shows.** In the audit, on a busy machine, desks that came back from a cut stayed at the window's edge and lost messages, on links with any amount of room.
Simulated: two desks, 3,000 messages a second, 3% loss, and a path that is 15 ms longer for 40 ms in every 110. After a cut of 7 s one desk loses 13,000 to 17,000 messages, with notices, in 3 draws of 3.
With no loss it does in 1 of 3. With no jitter it is current in under a second.

**Cause.** Not traced. The desk probably takes the jitter for a queue of its own making, and keeps its lease at the floor.

**Test.** `a_desk_on_a_path_that_jitters_catches_up`, which is expected to fail.
