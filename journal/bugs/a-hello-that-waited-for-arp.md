# After a first hello that waited for ARP, live messages seem 2 s old

Status: fixed

**Found by:** a tester of the core, on real processes.

**How it showed.** A desk could not send for its first 1.5 s. If one more packet was then lost, its messages had an age of 2 s and its topics stayed `Behind` for 2 to 4 s more: 8 desks of 40 at 15% loss. Nothing was lost.

**Cause.** The first welcome answered a hello that had waited in the kernel. Ages rest on that until a quicker one comes, and its round trip set the wait before each retry.

**Fix.** While the only answer so far took 100 ms or more, the next six hellos follow each other as the first ones do. A quick answer then repeats any Lookup or Locate that is out.

**Tried.** To accept the answers to the later hellos that had waited with it. A publisher answers only the first ten of such a burst, so they were hardly younger.

**Test.** `hellos_that_waited_in_the_kernel_do_not_make_live_messages_old` in `scenarios/discovery.rs`.

**Cost.** Up to five more hellos for each publisher that is distant or slow. Messages that are handed over before the second answer still seem too old.

**Attacked by someone else:** The case that showed it was run again on real processes at 15% loss. None of 20 desks was late, where 8 of 40 had been. Nothing new was tried.
