# Commands and alerts say less than they know

Status: fixed

Two outside tests of the operator's tools found these, on real processes. The tests are in `crates/lineside-cli/tests/operators/outputs.rs` and `contrib/prometheus/alerts-test.yml`.

| How it showed | Cause | Fix |
|---|---|---|
| `replay` of two joined recordings played the first, and gave 0 | It stopped at the first `end` | It refuses any line after that. To play on would hide the time between them |
| `replay --from 5min` of a recording of 1 s gave its last state without a word | The length was never compared | It says where the recording ends. It does not fail, since a large `--from` is how the last state is asked for |
| `replay --from` rushed its first seconds | Its clock started before it had read up to that point | It starts at the first line played. Only `outside/finds/tools` tests this, since it is a matter of time |
| `replay` did not say that publishers disagreed | Only `watch` worked that out | Both do |
| `watch` printed `N17 deleted` while another publisher still kept the key | Text did not say whose delete it was | On a shared topic it does |
| `watch` gave 0 after missing 99 changes of 100 | It always gave 0 | It gives 3 |
| `get TOPIC KEY` wrote a value's escape sequences to the terminal | It wrote raw bytes | They are escaped for a terminal, and whole for a pipe |
| `keygen` and `pub --json` panicked on a full disk | `println!` | They fail with 1 |
| `ls` gave 0 beside a publisher under another key | It did not look at what was dropped | It gives 1 |
| `doctor` passed a host where no desk could start | It never read `publishers_file` | The check `rights` opens a subscriber |
| A stray or a loss from before the first scrape raised no alert | `increase` is 0 for a series that begins at 1 | A new series above 0 fires |
| An idle publisher of state was called heavily repairing | Its few snapshots were divided by no data | It takes over ten packets a second |
