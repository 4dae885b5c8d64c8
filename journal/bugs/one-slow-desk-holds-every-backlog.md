# One slow application keeps a whole rack from catching up

Status: fixed

**How it showed.** Simulated, on links of 10 Gbit/s: six desks were cut off for 8 s of a window of 10, and normally have everything half a second later. With one slow application in another rack they lost 160,000 to 260,000 of the 288,000 messages that they had missed.

**Cause.** A desk with old holes may make backlogs wait, but loses that say after a quarter of the window. The publisher forgot when its distress had begun as soon as its lease lapsed, after 75 ms. A slow desk fetches less often than that, so each fetch began a new say.

**Fix.** Distress is over only when a desk has not pleaded for an eighth of the window (`distress.rs`).

**Test.** `one_slow_application_does_not_hold_up_a_crowds_backlog_for_good`.

**Cost.** A desk whose trouble comes back within that time has no fresh say.

**Attacked by someone else:** 12 simulated worlds with one or two applications that take from 3 to 10,000 messages a second, beside a rack that is cut off for 8 s. The rack lost nothing.
