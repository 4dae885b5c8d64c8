# Retired topics push a loss off the web page

Status: fixed

**Found by:** an outside test of the clients, in Chromium.

**How it showed.** With ten retirements a second, each of 21 losses was shown for at most 50 ms.

**Cause.** All notices shared 20 rows.

**Fix.** Losses, and the notices that say that messages may have been missed, have rows of their own.

**Test.** `a_loss_stays_on_the_page_however_many_other_notices_follow`.

**Cost.** None was seen.
