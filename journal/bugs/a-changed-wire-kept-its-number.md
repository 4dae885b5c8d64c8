# A changed wire kept its format number

Status: fixed, before any release had it

**Who found it.** An outside test of an upgrade from 6b633558, on real processes.

**How it showed.** A desk of 6b633558 beside a newer publisher was complete with no keys, and its `get` printed nothing and gave 0. The newer publisher dropped some of that desk's reports as malformed.

**Cause.** Snapshots had gained an age for each key, and the widths in a report had new numbers, but the format was still 7. The old desk passed over every message that it could not parse.

**Fix.** The format is 8. A desk of either release is told `OtherFormat` of the other's publishers, and its watches stay incomplete.

**Test.** `crates/lineside-proto/tests/wire.rs` pins the number. `outside/finds/tools/an-old-desk-takes-a-new-publishers-state-for-empty` runs both releases.

**Cost.** There is no rolling upgrade from 6b633558.

**It happened again.** A new tag for loaded keys came within format 8, so a desk of 9a082615 took a newer publisher's loaded state for empty (`an-older-desk-takes-a-loaded-state-for-empty`). The format is now 9.
`wire.rs` pins packets, and not the state's messages inside them, so no test asked for a new number.
