# The soak, the fuzzers and the routers

## Wire format 10

At 6f2abfd8, once each, on cores that builds kept full.

**The seven fuzzers** ran for 900 s each at idle priority, and found nothing. The parser had 90 million inputs and the envelope 3.5 million. The other five had only 38,000 to 91,000 each.

**`make test-networks`** passed 11 cases of 15. The four others have forty publishers behind emulated routers, and three of them lost messages, from 8% to 82%. We ran three of the four again on four cores of their own, in turn with the last release:

| Case | 6f2abfd8 | 72cf84a4 |
|---|---|---|
| `ssm-together` | Passes | Passes |
| `light-beside` | Passes | Loses 8 messages |
| `sparse-beside` | Loses nothing, but takes 6.4 s where 5 are allowed | Loses 2,927 |

`sparse-busy`, which lost the 82%, was not run again.

**The soak,** with seed 4101, broke no promise in 14.7 million deliveries, and desks with no fault lost nothing. It failed, since it called two publishers growing. The least that they held in the last two thirds was 989 and 1,154 KiB, and 643 and 1,071.
Hot topics move between publishers, which [can do that](real-runs.md#the-soak), and the second one's peak fell meanwhile. We did not prove that to be the cause.

A second soak, at c41f6277 with the default seed, broke no promise in 14.3 million deliveries, and both publishers were flat. It failed too: one desk's resident memory was 17.9, 19.8 and 22.4 MB, though what the bus held was flat. The same desk did that on wire format 8.

## Wire format 8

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
