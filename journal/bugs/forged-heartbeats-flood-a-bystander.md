# Forged heartbeats made every desk flood a bystander, and grow without bound

Status: fixed

**How it showed.** With no key on the bus, 4,400 forged bytes drew 33.8 MB from one desk towards a host that had never spoken. One forged
heartbeat drew knocks or hellos for ever. Heartbeats from ever new ports took 4.3 MiB for each 100,000 (all on the fake clock; the flood on real processes too).

**Cause.** An address was believed because a heartbeat claimed it. Epochs that had never answered were remembered as places to knock,
and could make the desk doubt its multicast. The list of such places could gain 1,024 in a review and lost one. Any later heartbeat moved
an epoch's address for good.

**Fix.** Only an address that has answered a nonce is remembered, and a nonce is good for one address. A heartbeat can still move an
epoch, but unless the new address answers, the next heartbeat from the old one or a silence moves it back. The list is trimmed in one go.

**Tests.** `scenarios/forged_sources.rs`, and `publishers_that_never_answer_take_little_memory_wherever_they_claim_to_be` in `forged_tables.rs`.

**Attacked by someone else:** 48 forgeries, as heartbeats and greetings, under a living name and epoch or none, with a window, an uptime or a close of a day. None drew more than 8 datagrams.
