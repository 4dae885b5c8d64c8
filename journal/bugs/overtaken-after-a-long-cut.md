# After a publisher's long cut, `Overtaken` names messages that no rewind reached

Status: open

**Found by:** a tester of the latest fixes, on real processes.

**How it shows.** A publisher was cut off from 2 to 18 s. A desk first took a topic at 7.5 s with a rewind of 3 s, dropped it and took it again. It had the open notice from message 7, and after the cut `Overtaken` for 1 to 6, which were from before 1.7 s.
That came in 3 runs of 4, at 2 desks of 8. Nothing was lost.

**Cause.** Not traced. A start that has left the window errs early (`Window::start_for`), and may fall before where the open notice began.

**Tried.** Three scenes of that kind on the fake clock did not show it.

**Test.** None.
