# The lanes' copies of packets take a publisher far past `window_bytes`

Status: fixed

**How it showed.** In the outside probe `memory-is-bounded`, a publisher with a full window of 96 MiB grew by 146, where 112 is allowed.

**Cause.** The new recovery keeps each lane's packets for 2 s, and up to 32,768 of them, which is over 40 MiB for each lane whatever the settings.

**Fix.** All lanes together keep a sixteenth of `window_bytes`, or 4,096 packets if that is more. Only lanes with more than an equal share give any up, and a desk fetches what its lane has forgotten.
The probe then gave 106 MiB in three real runs of three. With the default of 4 GiB the bound is reached only at about 100,000 packets a second.

**Test.** `busy_lanes_together_keep_a_sixteenth_of_window_bytes_and_take_nothing_from_a_thin_one`, and the probe.

**Under a limit of the process** the same copies could kill a publisher. `publish` was refused in time, but a paced backlog was then sent, and its copies took the margin. What is unsent now counts against the memory that is left.
A tight loop under `ulimit -d` of 100 MB died in 14 of 150 real runs before that, and in none of 150 after. `a_window_that_would_outgrow_a_memory_limit_gives_an_error_that_names_it` had shown it.

**Checked by someone else,** by reading only. No fault was found.
