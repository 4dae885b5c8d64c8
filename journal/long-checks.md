# The soak, the fuzzers and the routers on wire format 8

All at 9a082615, once each unless stated, on cores that builds kept full.

**The six fuzzers** ran for 1,800 s each, on about half a core each, and found nothing.

**`outside/probe`** passed 32 of 33. The other expected Java's collector to close publishers, which it no longer does.

**`make test-networks` failed.** `tunnel`, `pim-down`, `small-ttl` and four of the five cases on the switch passed. `switch-restart` took 2.02 s where 2 are allowed. The seven cases in which many publishers start behind the emulated routers all failed, and six lost messages, from 1% to 88%.
The routers had little CPU, so this shows only that [very slow routers](routers.md) still cost messages. It needs a run on idle cores.

**`make soak` failed, twice.** Each checked 14 million deliveries, and broke no promise. The second had one freeze of 338 ms where 252 were allowed. Both called `desk-1` growing: its resident memory in the three thirds was 16.7, 19.5 and 23.6 MB, and then 16.5, 19.1 and 22.1.

- The first guess was a second arena of malloc, for the standby thread. The second run had `MALLOC_ARENA_MAX=1`, so that is not all of it.
- A desk with no fault grows too, evenly, by 2.9 kB a second. The soak allows 1.36 for the lab's own record, and a tenth on top.
- In heap profiles of two desks over five minutes, each grew by 1.6 MB. The lab's stopwatch took 0.9 MB of that, and its meter 0.5. The bus took under 0.2, mostly for the names of new lives.

So the lab's record, and the peaks of faults, probably explain it. `desk-1` itself was not profiled, and the limit was left alone. The cure is for each worker to report what its record holds, so that the soak judges only the rest.

**Workers now report it.** The soak subtracts what their timelines hold, and has no fixed allowance for them. In one more run, on cores shared with builds, every process was flat and 14 million deliveries broke no promise. It still failed, on freezes of up to 651 ms where 252 are allowed.
