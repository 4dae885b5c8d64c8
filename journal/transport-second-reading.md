# A second reading of the transport

It covers what changed in sending, `close` and the relay after 9a082615, but not `following.rs`. Only the first row was checked against the kernel's source and by experiment.
The rest is from Lineside's code alone: the manual pages were not opened, so that check is still owed.

| What the code relies on | Finding |
|---|---|
| With `IP_RECVERR`, a full queue gives `ENOBUFS` | Not always. `__dev_xmit_skb` now leaves a packet to a core that is already at the queue, and reports success. On Linux 7.3, `pfifo limit 0` accepted none of one sender's 80,051 packets, and 887 of two senders' 144,254 |
| A missing report of a departure shows a drop | Only once the socket is empty, which can be after the desk has missed the message. The close then succeeds |
| `OwnQueue::review` writes off what the newest packet has overtaken | It does not count that as a drop. Not reproduced |
| A port's count of drops only rises | It has 32 bits, so the reading in which it wraps shows none |
| A netlink dump is whole | `ask` does not look at `NLM_F_DUMP_INTR`, or at an error in `NLMSG_DONE`. Not reproduced |
| A relayed datagram has left | `send_labelled` only tries once, and its refusals do not count against a close. Not reproduced |
