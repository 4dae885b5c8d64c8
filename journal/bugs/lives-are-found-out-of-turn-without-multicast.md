# Multicast fails during quick restarts, and whole lives are lost though they linger

Status: open

**Found by:** a tester of the latest fixes, on real processes.

**How it showed.** Twelve lives of 0.1 to 0.3 s on one host, each closed cleanly. Multicast failed at the second. Desks that polled two or four times a second lost up to five lives, in 6 runs of 10, mostly with open notices. Those that polled ten times a second lost none.
On the fake clock, with lives of 250 ms, even a desk that polls every 25 ms loses two, with exact notices.

**Cause.** From the code and the order of events. Without multicast, lives are found by knocks, at four ports a second and not in order of birth. A later life is announced first, and the earlier have missed their turn.
A closed life whose copies have not begun also counts as silent, so `replaces` may end it 150 ms after its successor is heard.

**Fix.** None was tried, for lack of time. A life that is found by a knock could wait for its turn until its host's lower ports have been tried. That would delay every restart that is followed without multicast.

**Test.** `so_they_are_as_multicast_fails` and `and_as_it_fails_for_a_desk_that_polls_twice_a_second` are expected to fail. `lingering_lives_are_all_followed_while_multicast_lasts` is their control.
