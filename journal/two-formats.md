# A publisher in another wire format

## The problem

Processes of two formats counted each other's datagrams and ignored them. Half-way through an upgrade on one bus, `get '>'` printed half the state and gave 0, and `top` showed half the publishers with nothing amiss.

## Options

| Option | Outcome |
|---|---|
| Any datagram that begins with `L` and another number | One stray datagram in 256 would grey every screen, and so would a neighbouring bus on the same port. It names nobody |
| A new packet for the purpose | Format 6 does not send it, and that is the one format that there is to meet |
| **Fix the first fields of a heartbeat for all formats:** epoch, the bus's 64-bit tag, name | Chosen. Format 6 already has them. Junk does not have the tag. With a key the datagram must first open |

The publisher counts until it has been unheard for a window of listening, as one that falls silent does. With a shorter time, a cut would make a watch complete. Its close cannot be read, so after the last old publisher has gone, running desks stay behind of `>` for that window.

Subscribers also get `Behind` of `>`, because a program that predates `OtherFormat` skips it. Every watch that names nobody is incomplete, even one of a single topic that it has a stream for, since the other may keep that topic too.

## Limits

A desk with only `peers` hears no heartbeats of another format, so [its publishers tell it](bugs/peers-miss-another-format.md). A desk of format 6 is told nothing of a publisher of format 7.

A C program that does not define `LINESIDE_ALL_EVENTS` gets neither notice. It has only the warning that the library logs.
