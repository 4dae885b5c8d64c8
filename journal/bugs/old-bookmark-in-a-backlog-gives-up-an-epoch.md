# A bookmark that 51845137 saved in a backlog gives up an epoch

Status: fixed

**Found by** an outside test of the fixes to histories. It was never released.

**How it showed.** The desk stopped in an epoch that was then deleted. After the upgrade it got an open `Loss` in place of the next epoch's 22,500 stored messages.

**Cause.** The upgrade took the time at which the name was last heard for that of the last message.

**Fix.** It leaves that time unknown if a life was still to be read.

**Test.** `an_old_bookmark_in_a_backlog_does_not_date_its_last_message_by_a_later_epoch`.

**Cost.** Until its next message, such a desk orders two folders of one name no better than 51845137 did.
