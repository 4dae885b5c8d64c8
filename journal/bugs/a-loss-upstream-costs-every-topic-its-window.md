# A loss upstream of `pub` costs every topic its repair window

Status: open

**Found by:** an outside test of the fixes to the commands.

**How it showed.** A desk that was cut off for 2 s lost 100 messages of one topic, with a notice, after `pub` had read a notice for another. A bad line did the same (real).

**Cause.** `pub` tells desks of the loss by ending its epoch as a crash would, 500 ms after its last message. The window ends with it.

**Fix.** None yet. It needs a way to tell of a loss while the window is still served. Undoing the change was rejected, since the loss upstream would be silent again.

**Test.** None.

**Cost.** Messages that could have been repaired are lost, with a notice.
