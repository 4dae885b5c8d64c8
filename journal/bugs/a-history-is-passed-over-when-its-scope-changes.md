# A history is passed over once its publisher has another scope

Status: fixed

**Found by:** an outside test of histories, on real processes.

**How it showed.** Two runs of `pub --name N --history H` on different topics. A resuming desk of the first topic got none of its messages, and no `Loss`.

**Cause.** Only the present epoch's scope decided whether a history was visited.

**Fix.** Scope no longer decides that. An epoch that is heard to be out of scope is only a link in its folder's chain: it is not read, and its end gives no notice.

**Test.** `a_history_is_read_although_its_publisher_now_has_another_scope`.

**Cost.** A durable desk connects once to each new epoch with a history, however unrelated, and keeps its name in the bookmark. If it cannot reach one, or an unrelated epoch that it never heard has crashed, it gives a notice for `>`.
