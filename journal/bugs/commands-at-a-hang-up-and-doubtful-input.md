# Commands at a hang-up, and input that was read as something else

Status: fixed

Found by outside tests of the operator's tools, the last three as leads.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `top` took a whole core for good once its terminal had gone, and ignored SIGTERM | Crossterm's read loops on a terminal that has hung up | It reads on a thread of its own, and `top` ends when its terminal is one no more. To look for `POLLHUP` first would leave a race | `top_ends_when_its_terminal_goes` |
| `record` died at SIGHUP with no last line, and lost what it had not flushed | No handler | It stops as at SIGTERM, unless the signal is ignored, as under `nohup` | `record_writes_its_last_line_at_a_hang_up_and_goes_on_if_that_is_ignored` |
| `put --load` published a value that ended in the zero bytes of a crash | Only keys were checked for them | Such a last line is refused, and so is the file | `put_publishes_nothing_of_a_file_that_it_refuses` |
| `max_rate = "100Mb"` allowed 800 Mbit/s | `bytesize` ignores case | A rate whose unit ends in `b` is refused | `a_rate_whose_unit_may_mean_bits_is_refused` |

**Cost.** A setting such as `max_rate = "10mb"` must be written `10MB`.
