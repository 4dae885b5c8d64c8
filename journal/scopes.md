# A publisher's death casts doubt only on the topics that it could have

**The problem.** A publisher may declare a topic at any time, so its silence made every desk with a wildcard `Behind` on `>` for its whole window, and then gave each a `Loss`.
In a trial as a new user, one desk that published its commands was cut off, and a desk that took only signals got every signal, a loss notice and exit code 3. Its `publishers_file` denied the other desk every signal. With a window of 15 minutes the doubt lasted 15 minutes.

**The cure** is a promise that a desk can check against its subscriptions: the publisher's `scope`, or the desk's own list. The list already had this effect for a publisher that never answered, and now has it for all.

| Choice | Options | Why |
|---|---|---|
| How to state it | A setting (chosen), or an argument of `open` | A setting reaches every language and the command with no new call |
| What goes on the wire | The patterns as text (chosen), or a fixed-size hash of their first tokens | A hash cannot tell `signal.north.>` from `signal.south.>`, and its false matches would be hard to explain. Text costs up to 200 bytes a heartbeat, and is the first thing left out of a full packet |
| What the notice is called | Still `>` (chosen), or the scope's patterns | Programs already treat `>` as the name for unknown topics. `freshness` and a watch's status are exact for each pattern |
| When it is worked out | Once for each subscription and epoch (chosen), or at each question | Each heartbeat asks, and a desk has hundreds of patterns |

**Four places had to agree.** The epoch's own doubt was only the first. Other publishers' word of an epoch that the desk never heard brought the same notice, so they now repeat its scope.
A watcher had one time of doubt for all its watches. And a silent host was taken as a sign that the desk itself might be cut off, which kept open watches stale and made commands give 3.

**What is given up.** A host that has only publishers of no concern is now like a host that the desk has never heard of. If a wanted publisher starts there during a cut, the desk learns of it from other publishers, or when the cut ends. A desk that hears nobody at all still doubts everything.

A witness does not say where an ended epoch was, so the list cannot rule out one that the desk never heard. Only a scope can.
