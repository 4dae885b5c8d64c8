# Where catch-up has a lower class, a crowd on nearly full ports loses messages

Status: fixed

**How it shows.** Simulated: 16 desks, two to a port of 70 Mbit/s, with 1% loss. The bare load is 0.57 of each port. One desk of each pair is paused for 3 s, and could catch up in 3.3 s.
With two classes they lose 186,338 messages, with notices, and with one 46,754. A single paused desk loses nothing there, and nor does the crowd on ports that are 0.5 full.

**Cause.** Mostly not the classes. On the longest blocks parity still takes 0.2 of the port, and catch-up gets about 0.12. As the debt nears the window the leases rise to more than the port has, and the lower class bears all that loss.

**Fix.** That of [any narrow link](leases-fill-a-link-between-them.md). The leases' jump was the floor for a swing.

**Test.** `a_crowd_in_the_lower_class_catches_up_on_ports_that_live_data_nearly_fills`.
