# An idle `put` runs on where no desk can reach it

Status: fixed in the command

**Found by:** a check of [following the network](../following-the-network.md), on real processes.

**How it showed.** `lineside put` started before its network, or its host took a new address. It logged that and ran on, and `get` found no publisher.

**Cause.** A publisher that needs a new address fails at its next call, and one that only keeps state makes none.

**Fix.** `put` gives 1 once that has lasted for a window, with or without `--follow`. It waits so long because its state goes with it, and the old address may return.

**Left.** A program that keeps state and puts nothing learns of it only from the log and its counters, in every language. So does a `replay` that has reached its end.

**Test.** `an_idle_put_fails_once_its_host_has_had_another_address_for_a_window`, in `lineside-cli --test operators`.

**Attacked by someone else:** not yet
