# Java's collector closes a publisher that is in use

Status: fixed

**Found by:** an outside test of the clients, on real processes.

**How it showed.** A program loaded its state and went on with other work. Its state left the bus, though the publisher's variable was in scope, and it was not told.

**Cause.** A `Cleaner` closed each handle once its owner was unreachable, and compiled code drops a variable that it no longer reads.

**Fix.** A publisher does its work without being called, so it stays until `close`. An unreachable subscriber, watcher or map serves nobody, and is still closed. A warning at the close was rejected, since the state would still be gone.

**Test.** `aPublisherThatHasBeenCollectedStillGivesItsState`.

**Cost.** A forgotten publisher keeps its thread, port and name until the process ends.
