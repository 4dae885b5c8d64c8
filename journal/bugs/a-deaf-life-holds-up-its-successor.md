# A closed publisher that can send and not receive freezes its successor's topics for 10 s

Status: fixed

**Found by:** a tester of the core, on real processes.

**How it showed.** A publisher stopped receiving, was closed, and a healthy successor started. A desk that lacked something of the first had nothing of the second for 10 s, in 10 runs of 10. With a blip of 0.3 s it lost up to 100 of the second's messages. After `kill -9` it waited 0.1 s.

**Cause.** A closed life gave up its turn only by falling silent.

**Fix.** It also does once it has answered nothing, not even a hello, for a third of a window after its successor answered something that was sent while it too was asked in vain. A desk whose own requests are lost still waits for it.

**Test.** `a_closed_life_that_is_heard_and_answers_nothing_does_not_hold_up_its_successor_for_a_window`, and the three after it, in `scenarios/epochs.rs`. `nor_for_a_second` (an expected failure at the time).

**Cost.** The successor still waits for about 5 s of a window of 10, with `Behind`, and loses nothing. The first form of this fix waited only 350 ms. A tester showed that a desk whose cable had been out then gave up a healthy life while its kernel retried ARP (7 desks of 156, real), and loss outranks delay. What the old life holds is then named, though it might have been had if its fault had ended within the window, as when it is cut off both ways.

**Attacked by someone else:** On real processes the successor waited 0.4 and 0.7 s, and 30 or 50% loss cost nothing (six runs). But the fix as first made lost what could be saved: of 156 desks whose cables were out for 2 to 3 s during a clean failover, 7 gave up a healthy old life, since ARP is retried only once a second. None did before the fix, or with a fixed ARP entry, and a one-way fault of 1.4 s at the old host also cost 272 messages that had been saved before (one run).

**Attacked by someone else:** With the wait of a third of a window, on real processes, none of 120 desks whose cables were out lost a message (five runs), nor did a one-way fault of 1.4 s cost any. The successor waited 3.3 to 3.7 s and lost nothing (three runs), and nothing with equal windows of 1, 2, 3 or 60 s (eight runs, the last waiting 20 s). **But that third was of the old life's window alone.** A successor with a much shorter one (10 s after 60, or 2 after 10) lost about 500 savable messages, with notices, in 6 runs of 6, where the fix's first form lost none in 4.

**Then.** It is a third of the shorter of the two windows (`a_closed_life_that_answers_nothing_does_not_hold_up_its_successor_for_its_own_longer_window`).

**Attacked by someone else:** On a2835e8, on real processes, the successor lost nothing in 21 runs of 21. Twelve had the two cases that had lost: it waited 3.7 s with a window of 10 s after one of 60, and 1.0 s with 2 after 10. The rest had 10, 60 and 1 s after 10, and waited 3.7, 3.7 and 0.7 s. What the desk lacked of the deaf life was named: up to 18 messages, or 362 at 20% loss. With no deafness nothing was lost (three runs). **Not tried:** a desk whose cable is out while a healthy life hands over to one with a short window, where the wait can now be shorter than ARP's retry.

**In the end.** The rest is a limit ([why](../unseen-lives.md)), stated in docs/promises.md. `a_successor_that_waits_for_a_deaf_life_is_behind_and_comes_whole_a_third_of_a_window_later` replaces `nor_for_a_second`.

**That, checked by someone else:** the argument holds. The two tests are one run up to that moment, and the other then needs the old life's message first. The new test asks for `Behind` at 1 s and everything at 4.4 s, where 3.2 s is the least that the other allows.
