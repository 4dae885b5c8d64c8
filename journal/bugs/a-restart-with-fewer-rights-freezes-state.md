# A publisher that restarts with fewer rights leaves its allowed topic stale

Status: fixed

**Found by** an outside test, as a lead about members. It was reproduced on the fake clock only, for a plain publisher too.

**How it showed.** A publisher crashed, and started on a host that may publish only one of its two topics. Watchers never followed it there.

**Cause.** A life that the list doubts replaces none that it does not. The roster preferred the undoubted life, however long that had been dead.

**Fix.** That preference ends once the life has closed and gone, or been unheard for a window. The keys of a topic that the new life may not publish stay, and are not live.

**Tests.** `a_publisher_that_restarts_with_fewer_rights_…` and `a_member_that_restarts_with_fewer_rights_…` fail without the fix.

**Cost.** The allowed topic is still stale for that window.
