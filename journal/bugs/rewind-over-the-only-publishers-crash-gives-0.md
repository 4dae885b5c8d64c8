# A rewind over the only publisher's crash exits with 0

Status: partly fixed

**Found by:** random runs, and again an outside test of the core.

**How it showed.** The only publisher crashed and restarted. `sub --rewind 8s` lacked all that it had sent before, and exited with 0.

**Cause.** Nobody is left who heard that epoch, so the desk gets a `Blackout`. The commands took that for an empty bus.

**Fix.** `sub` and `record` exit with 3 and say why. A successor and a first publisher send the same datagrams, so this applies to every rewind that reaches back to before the oldest known publisher.

The library still gives `Blackout` and no `Loss`, and `sub` gives 0 if it meets its `--count`. A `Loss` would come for every rewind on a young bus, and from a publisher that has no name or epoch, which recordings and replays cannot yet hold. About fifty of the project's own tests rewind for a minute on a new bus, so users' scripts probably do too. That part stays open.

**Test.** `a_rewind_to_before_the_only_publishers_birth_gives_3`. `a_rewind_over_the_only_publishers_crash_gets_a_loss` is expected to fail.

**Cost.** A script that rewinds past the start of its only publisher, with no `--count`, now gets 3.
