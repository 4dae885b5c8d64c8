# `stat` shows a killed publisher as stalled while a forked worker lives

Status: fixed

**Found by:** a tester of an earlier fix, on real processes.

**How it showed.** It was listed with its port, beside its successor.

**Cause.** The child kept its parent's page of counters open.

**Fix.** A child gives that up, as it does the port.

**Test.** `test_nor_does_it_keep_its_counters`.

**Attacked by someone else:** the finder's script again, on real processes. `stat` listed no killed parent.
