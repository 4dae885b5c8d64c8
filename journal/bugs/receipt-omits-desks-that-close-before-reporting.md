# On a large bus, a receipt omits desks that close before their first report

Status: fixed

**Found by:** an outside test of the control plane, on real processes.

**How it showed.** Among 13 publishers and 120 desks, `pub` exited with 0 though its desk had had a `Loss` and closed. Of twenty desks that got every message and closed, as few as seven were confirmed.

**Cause.** A desk that follows a new publisher on another's quote has no token for up to 25 s, and sent no farewell without one.

**Fix.** It sends its farewell without a token, and the publisher files that by its nonce. This gives a forger nothing: whoever knows the epoch's id can hear the bus, and can get tokens from its own ports. Under a key a captured farewell counts once, from however many addresses it is played.

**Test.** `a_desk_that_leaves_before_its_first_report_is_in_the_receipt_once`.

**Cost.** Two more datagrams for each such publisher from which the desk has had a message.
