# A newcomer follows the guide

The documents were written by those who wrote the code, so nobody knew whether they could be followed. At b7e0bf48 a reader who had never seen the project
followed README.md and docs/guide.md in a fresh clone, in a private network namespace. **The reader was a model, not a person.**
It read both pages before any source or design, and scripted their steps with signals in place of keys. It read other pages while the builds ran, so its runs
in Rust, Python and Java were less naive than those of C and the command. It broke things (step 3) only under those two.
It did not try two machines, `make screen` or `make demo`, and its machine already had every tool.

## Where it stumbled

Every command worked as it was written. The stumbles were in what the pages left out.

| Stumble | Mend |
|---|---|
| The first step, `make`, also builds the simulator and the lab: 5 minutes on five cores, and 24 minutes of CPU | The guide builds only the command and the C library |
| The guide named nothing that must be installed first | It does |
| The first notice after a publisher starts is `Blackout`, which reads as a fault, and no step mentioned it | Step 2 says what comes, and that it is normal |
| Step 3's table left out `Hearing`, `Blackout`, the last `Deaf`, and the notices for `>`, which look like a broken topic name | It has what really comes, and `>` has a section |
| `lineside pub TOPIC MESSAGE` took 10.3 s to exit. The examples do the same, and the reason was four sections further on | Step 2 says so |
| The command was missing from the table of subscribers | It is the first row |
| "Run the `publish` example that is beside it" gave no command, and C needs `PKG_CONFIG_PATH` in the second shell too | Both are said |
| The C line left `a.out` in the checkout, and Python's "virtual environment" had no command | Both go in `target/` |
| Step 4 did not say that `put` and the example `state` must stay running | It does |
| Only Rust was told how to use the library in a project of its own | Step 6 has all four |
| *Epoch*, *life*, *window*, *stream*, *rewind* and *feed* were used before they were defined, or never defined | The guide begins with six words, and says *epoch* for *life* |
| `SpareLost`, `SpareBack` and `Disagreement` were missing from the table of events | They are in it |
| Three rare cases stood between that table and its example | They follow it, under headings |
| What the network needs was spread over four places in operations.md | [requirements.md](../docs/requirements.md) |

The commands that the mends changed were run at 515291ae, and work.

## The packages, and the first release's programs

All of these ran outside the checkout, on what `make deb`, `make wheel` and `make jar` built at b7e0bf48. The programs are f6e956b's, unchanged. Each ran once, on `lo`.

| With | What ran | Result |
|---|---|---|
| The Debian package, unpacked | `pub` and `sub`. C's `publish`, `subscribe` and `look_up`, compiled against the new header, and against the old header and library | Every message and key came |
| The wheel, in a new virtual environment | All four Python examples | The same |
| The jar | All three Java examples | The same |
| `cargo add --git file://...` | All five Rust examples, and both programs of the README | The same |
| The package's command, on a veth | The three settings files of f6e956b's operations.md, one with all its defaults written out, and a key from its `keygen` | Each carried a message |

f6e956b's own test of the C API, `api.c`, fails two checks on the new library. One expects a topic to be behind merely because the program has not polled for 300 ms.
The [standby thread](standby-thread.md) now reads on, and no message was waiting, so the topic truly is current. The changelog says so.
The other poses as a later header, and expects zeros where this library now has a field. Without those two, its 152 checks pass.

`crates/lineside-cli/tests/operators/files.rs` holds a recording and a key file of the first release.
