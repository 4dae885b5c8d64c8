# Without the key, recordings made a publisher seal answers that a desk could not open

Status: fixed

**How it showed.** On `Opener` and `Sealer`. Recordings of 17 dead lives filled the table of windows, and every new desk with `peers` then
found its welcome forged. And a recorded request of a desk with `peers`, played from the address of one without, did the same to that desk.

**Cause.** A publisher seals differently for a desk with `peers`, and notes which addresses those are. It noted none for a sender that it
had no room to keep, and believed any request about its address, though such a request opens from anywhere.

**Fix.** Groups' windows no longer take the room of unicast. An address is noted even for a sender that is not kept. A request that is not bound to
its address cannot displace one that is, heard there within 4 s.

**Tests.** `a_full_table_...`, `a_table_full_of_senders_...` and `a_request_of_a_desk_with_peers_...`, in `lineside-seal --test replays`.

**Cost.** A desk that is restarted on the same port, with `peers` where it had none, waits up to 4 s for its first answer.

**Attacked by someone else:** it guarded only a desk without `peers`. One with them [could still be displaced](anothers-requests-cut-off-a-desk.md).
