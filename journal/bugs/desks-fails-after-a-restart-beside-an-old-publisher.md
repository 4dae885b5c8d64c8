# `desks --expect` fails after a restart beside a publisher of 51845137

Status: open

**Found by:** an outside test of the fixes to the commands.

**How it showed.** After one crash and restart of a desk, it gave 1 (real).

**Cause.** That publisher never drops a replaced program, and `desks` counts any silent one. A roster tells neither the publisher's release nor when a listener began.

**Fix.** None yet. It needs an optional section in the roster, to say that replaced programs are left out. Undoing [the earlier change](one-program-hides-a-silent-one-of-its-desk.md) was rejected, since a hidden hung program is worse than a false alarm during an upgrade.

**Test.** None.

**Cost.** A false alarm for ten minutes after a crash, until the publishers are upgraded.
