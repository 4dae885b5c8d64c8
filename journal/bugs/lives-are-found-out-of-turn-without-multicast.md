# Multicast fails during quick restarts, and whole lives are lost though they linger

Status: fixed

**Found by:** a tester of the latest fixes, on real processes.

**How it showed.** Twelve lives of 0.1 to 0.3 s on one host, each closed cleanly. Multicast failed at the second. Desks that polled two or four times a second lost up to five lives, in 6 runs of 10, mostly with open notices. Those that polled ten times a second lost none.
On the fake clock, with lives of 250 ms, even a desk that polls every 25 ms loses two, with exact notices.

**Cause.** Without multicast, lives are found by knocks, and not in order of birth. A later life was announced first, and the earlier had missed their turn. Behind that were four more.
A life whose copies had not begun was ended for its silence. Two that only answered were ordered by their last answers. A knock that had yet to go counted as unanswered, so a desk that seldom polls never searched.
And its patience with an elder was counted by the clock, in which it sent one hello.

**Fix.** A life that has not been heard by multicast waits for the answers to knocks at every port of the hosts where its name has been (`presence/elders.rs`). One whose multicast may be all that is missing is ended only when two knocks have gone unanswered.
A life that was certainly born first goes first. A desk that seldom polls sends each request twice, and counts the time for which a greeting lay in its socket.
On the fake clock, 960 rows of twelve lives lose nothing: polls every 25 to 1,000 ms, with and without `peers`, at no loss and 2%. It was developed on 480 others and on these.

**Test.** `lingering_lives_are_all_followed_as_multicast_fails`, `lingering_lives_are_all_followed_as_multicast_fails_for_a_desk_that_polls_twice_a_second` and `no_lingering_life_is_lost_on_a_lossy_path_at_any_rate_of_polls_with_or_without_peers`.

**Cost.** Without multicast, each restart draws up to 60 knocks from each desk and is followed 50 ms later. A crashed life whose successor has another address, and whose copies had not begun, is given up after 450 ms and not 150.
An elder on a host where its name has never been seen is found only if a publisher names it in time.

**Attacked by someone else:** On real processes, multicast failed at the second of twelve short lives. Desks that slept 20, 250 and 500 ms between polls had every message in order, with no notice (one run).
