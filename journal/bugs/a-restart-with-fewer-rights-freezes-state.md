# A publisher that restarts with fewer rights leaves its allowed topic stale

Status: open

**Found by** an outside test, as a lead about members. It was reproduced on the fake clock only, for a plain publisher too.

**How it showed.** A publisher crashed, and started on a host that may publish only one of its two topics. Watchers never followed it there.

**Cause.** A life that the list doubts replaces none that it does not. The roster prefers the undoubted life, however long that has been dead.

**Tried, in 7185e4e0, and taken out.** That preference ended once the life had been unheard for a window, and both tests passed.
But an outside test then showed a stray taking over a dead publisher's open topics: `outside/finds/core/a-refused-twin-takes-over-a-dead-publishers-keys`.
A stray that starts after the crash looks just like the restart, and a refused publisher must never replace its namesake. What stays is that a life's lack of a topic that it may not publish deletes no keys.

**Tests.** `a_publisher_that_restarts_with_fewer_rights_…` and `a_member_that_restarts_with_fewer_rights_…` are expected to fail. `a_partly_refused_namesake_does_not_take_over_…` keeps the other side.
