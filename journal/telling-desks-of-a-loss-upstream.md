# Telling desks of a loss upstream

`pub --input jsonl` can be told that its source has lost messages, but not how many or on which topics. Desks must get a `Loss`, and so must those of 51845137, which skip anything new on the wire.
The options were judged by reading the protocol. Only the last was built.

| Option | Why not |
|---|---|
| A new section in heartbeats | Older desks would ignore it |
| Leave out a number on each stream, as `replay --onto` does | A window has one floor for each stream, so earlier messages can no longer be repaired either. A topic whose first message was lost gets no notice, and a history is not told |
| Close, and leave out number 1 of each stream in a new epoch | The window is kept, but unknown topics again get no notice |
| Close, run a short epoch that ends without a close, and begin a third | The window is kept, but a desk that misses the short epoch learns of it only if some other publisher is left to tell of it. Lingering epochs also use up the unicast ports |
| **End the epoch without a close, and begin another** | Chosen |

The last rests on the oldest promise of the bus, and covers unknown topics and histories with no change to the protocol. Its price is the old epoch's window. So `pub` first waits until all is sent, and for 500 ms more.

The first version still gave durable desks a clean `Closed`, because dropping a publisher after its staged crash finished its history. The test caught that.

An overloaded `sub` writes a notice for each stream, among other streams' messages. A pause for each would overload it further, so an epoch lasts at least 2 s, and notices in that time are told together at its end.
In one real run, 30,000 messages on 500 topics with 1,500 notices among them took four epochs, and a desk of 51845137 got every message.

A member needs none of this, since a jump in its numbers is already a loss. It only has to stop vouching until it has a number again.
