# A durable desk gives up what a member has, or is about to publish

Status: fixed

**Found by:** an outside test of histories, on real processes.

**How it showed.** It ended a run that a trailing member was still publishing, gave up a hole that a member was replaying, and skipped a run that only a member heard a moment later had.

**Cause.** A trailing member was waited for only in a run that nobody had left, and only at the start of a hole. An unknown earlier run waited only for a known member.

**Fix.** A hole ends at the head of any member that runs, and the desk waits there. An unfinished run waits for any member that is in it. An unknown earlier run waits as any hole does.

**Test.** The three cases were checked only on real processes. The simulation has trailing members, but its rules allow such a loss if it has a notice.

**Cost.** A member that hangs in an old run holds a durable desk up for 10 s.
