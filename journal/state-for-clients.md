# State for clients

The Rust API came first ([keyed state](keyed-state.md)). These are the choices made in carrying it further. None was measured for speed.

**C lends updates to a handler,** where events fill an array. An array needs its element's size passed in so that fields can be added,
and somewhere for its pointers to live. A map is shared by threads, so it has no such place. A handler needs neither.

**In Python and Java no call to a map waits in Rust.** Each binding lends its handle to one call at a time, so a thread that waited
there for changes would hold up every look-up. They wait on their own side of the boundary instead.

**`lineside put` does not end.** The state lives in its process. Its first state comes from arguments or a file and changes come from
a pipe, since one endless pipe could never say when the state is whole.

**A recorder opens a watcher beside its subscriber.** Saving the changes alone would leave a recording as blind as a late desk, and blind
again after a loss. The price is that it reads its feed twice. A watcher that passed plain messages on would save that, for a larger API.

**A replay has to work out when a publisher was complete,** since a recording holds only what a watcher was told. The first rule, "when
all its topics are loaded", would have held a replay back until a topic that was declared an hour later. Now the topics count that it had when
every pattern was first complete. If that never happened, all of them still do.

**The screen's page is dumb on purpose.** Even the track's shape is state that is put once, so a desk without snapshots would draw no
railway at all, and the test would see it. Each signal box works out the same railway from the time alone, which gives one that restarts
something real to load.
