# Ctrl-C made `sub --bookmark | pub` skip messages

Status: fixed

**Found by:** an outside test of clients and connectors.

**How it showed.** About 40 messages at each stop never crossed, and both commands gave 0.

**Cause.** `pub` stopped reading but kept the pipe open while it lingered. `sub` wrote on, and saved its bookmark past lines that went with the pipe.

**Fix.** `pub` and `put` close the pipe at Ctrl-C, so later writes fail. If no other reader is left, they publish what was in it. A reader that is left may be a successor, so then the lines stay. Reading on until the writer ends was rejected: it delays the close, and makes a quick successor a twin.

**Test.** `ctrl_c_loses_no_line_in_silence_from_a_pipe_that_no_successor_can_read`.

**Cost.** A process that holds the pipe's reading end and never reads it looks like a successor. So does a pipe that another user made, which cannot be opened again.
