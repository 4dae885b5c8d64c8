# `record` ends well with none of the state, if plain messages fill the file first

Status: fixed

**Found by:** a tester of the operator's tools, on real processes.

**How it showed.** With 300,000 keys, a busy plain feed and `--max-size 1MB`, the file had no key, and the exit code was 0.

**Cause.** The watcher's lag counted only once it had given some state.

**Fix.** It always counts.

**Test.** `record_does_not_end_well_if_plain_messages_filled_it_before_it_had_the_state`.

**Cost.** A file that is full before the publishers have all been found gives 3, even on a bus with no state.

**Attacked by someone else:** On real processes the first case gives 3. With no fault, 48 recordings that filled up all gave 0: of plain messages, beside state, beside short jobs and with `peers`.
