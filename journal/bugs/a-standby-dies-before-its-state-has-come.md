# An old value is live again after a standby dies while it is fetched

Status: fixed

**Found by:** an outside test of clients.

**How it showed.** The old value was live at 25 of 25 looks, though the standby had put a later one.

**Cause.** A dispute needed the dead publisher's stream to have the key, and this one had none.

**Fix.** A publisher of which the desk never had a state may have put any key, until it was last heard.

**Test.** `a_standby_that_dies_before_its_state_has_come_leaves_keys_disputed_until_they_are_put_again`.

**Cost.** Every key of the topic is disputed until it is put again, or the standby is back or forgotten.
