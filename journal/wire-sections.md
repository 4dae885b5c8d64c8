# A fixed part and optional sections

**Problem.** Three versions had three wire formats, and a desk of one format gets nothing from a publisher of another. Nobody can upgrade 1,000 desks at once.
Format 9 could skip a block of later fields, but the block had no structure and nothing ever used it. Each new fact was instead fitted between the heartbeat's 35 fields,
often with a marker byte that only worked if a flag came next.

**Chosen.** The block after the epoch now holds sections: a number, a length and a value. A heartbeat has a fixed part of nine fields and a list, and 25 sections that are left out when they say nothing.
[The rules for later changes](../docs/protocol/encoding.md#changing-the-protocol) are in the protocol. One macro declares the fixed part and the sections, so a new section is one line.

| Option | Why not |
|---|---|
| Sections after the fixed part, as IPv6 has them | Most packets end with a list that runs to the end of the datagram, and data packets are padded with zeros. The list would need a length, which costs every data packet. Formats 7 to 9 could no longer name a publisher of format 10, since they expect any block straight after the epoch. |
| A bitmap of the fields that are present | One byte less for each section, but a reader cannot skip a field that it does not know. |
| Protobuf's wire types, where a lone number has no length | It saves four bytes in a busy publisher's heartbeat, for a second kind of section. |
| Protobuf or CBOR through a library | Parsing must borrow and allocate nothing, and lists are filled until a datagram is full. The codec for that already existed. |
| A bit that marks a section as one that must be understood | A new kind of packet does the same. |

These were rejected by argument, and none was built.

**A wrong guess.** At first every field of a desk's report was a section. The shortest Hello fell to 38 bytes, while a Welcome can have 50, so a forged Hello would have been amplified.
`a_forged_request_brings_its_victim_nothing_but_a_few_welcomes` caught it. The report's 13 fields are therefore a fixed part.

**Costs.** Data, repair, probe, NAK and fetch packets have the same bytes as before, but for the version. A section costs two bytes, so the longest heartbeat has grown, and it was already close to the shortest datagram.
`Heartbeat::within` now leaves out hints until it fits, where an overflow used to be a panic. A catalog's entry for a plain topic is one byte longer.

In instructions for each packet, counted by Cachegrind in a release build: parsing a data packet of four messages took 1,158 before and 1,154 after, and writing one 513 and 506. Parsing a heartbeat of 50 streams took 4,624 and 4,126, and it had 378 and 374 bytes.
The first version parsed data in 1,254, since it filled in sections after building the body and so copied that. Packets with sections now take a function of their own.

**Tests.** In `lineside/src/link/later_release.rs` a publisher and a desk add an unknown section to every packet, and follow each control packet with one of an unknown kind.
They run beside an ordinary pair through 10% loss: plain, under a key, and on two LANs.
