# Changes before the first release

What the changelog said of each change up to f6e956b, newest first. No released build lacks any of them, and later releases have undone some.

- **A new load begins on long blocks,** and bursts are spread more evenly, so that neither overflows a narrow port or a shallow switch.
  Its messages are up to 80 ms later for the first second, or 20 ms for half a second if the whole bus carries from 125 kB to 4 MB a second on thin lanes.
- **Thin streams take less of a full link.** A record that follows its topic's last has a header of 2 or 3 bytes (a change to the wire format), a publisher may have 368 lanes,
  and strain merges lanes only for desks that have measured room for the whole bus (`width` and `is_merged` in wire format 6). Desks on full ports are spared each other's repairs and holes, and merged lanes part for a shaped desk that polls seldom.
- **On the longest blocks, a lane with parity fills its packets for 32 ms,** where it was 16. Hundreds of desks on half-full ports no longer overflow them.
- **On a strained bus, a desk that sends far too many NAKs fetches instead,** so that its repairs do not fill a link that others need.
- **Routed publishers with few desks use fewer lanes,** laid out by who wants what, and open fewer shadows while routers build their first trees.
- **Publishers with many topics leave room in a switch's table** for the shadows of those with one group.
- **A busy application gets over a gap.** Its sockets are now read while it works through what was held behind that, where they overflowed and made the next.
- **Desks without multicast that must fetch keep up on a busy host,** where they took a late heartbeat for a queue.
- **A publisher that runs in fits after a pause** keeps its pace on a busy host, and slows down for a minority whose link its bursts overflow. Other desks are then current later.
- **After a pause of a publisher,** a false alarm of strain no longer lets its messages expire unsent, and they keep 400 ms for repair.
- **A publisher that was paused lets its backlog out more gently,** so that desks that are busy or behind a narrow link lose less of it. It takes longer to be current.
- **Desks that start together** share the names that they lack, where each was sent its own and could call the publisher silent.
- **Probes for a small MTU, and copies for desks without multicast, give way on a full link.** Copies begin only once a desk has caught up, and after 300 ms at the soonest. It fetches until then.
- **Catching up regains its speed sooner** after a queue has gone, loss has been by chance or a desk has waited for a core, and waits less for sick desks and hopeless backlogs.
- **A desk that polls only once or twice a second** is served while it sleeps.
  If it keeps sleeping, a poll waits for what its socket dropped meanwhile, **for up to 250 ms beyond its timeout.** Its debts no longer put its neighbours on long blocks.
- **It keeps up with larger rows of quick restarts,** since its leases now grow for the lives that wait their turn.
- **A short outage that every desk shares draws few NAKs,** since there is now always some backoff.
- **A `held_bytes` under 1 MiB borrows room to last six round trips,** out of that for large messages. The bound on both together is the same.
- **With a window under 2 s,** a step in a path's delay no longer holds a lease down until messages expire.
- **A backlog that waits behind a hopeless one begins in time,** and one feed's backlog takes less of a link from another's.
- **A backlog is paid quickly once its path is empty,** and a delay that steps up and down is less often taken for a queue.
- **A desk that knows no publisher reminds its switch every 150 ms at first,** so that it misses fewer short lives. One that has heard only a life's first heartbeat still waits a window for it.
- **A life whose witnesses have all gone is still named,** under its address if need be. A watch that expects nobody waits for it, since heartbeats give the name of a life that keeps state (a change to the wire format).
- **After a cut, such a watch is not fresh for 1.3 s,** while publishers tell of the lives that began meanwhile.
- **A recording has the first changes of each life,** as `early` lines, which earlier builds cannot read, and `record` gives 3 if its state lost changes.
- **A new watch that expects nobody waits for all the names** of a publisher that has answered, however long they take.
- **An application whose long frames are not in every round** catches up sooner.
- **A desk with several networks that starts while no peer can be looked up** moves to the right one when a peer is found.
- **A subscription made in a long cut** gets its own notice for `>` if another publisher saw the feed live on.
- **A desk that starts beside a busy publisher that takes seconds to answer** fetches at the feed's whole rate, and so keeps its first messages.
- **A first hello that waited for ARP** no longer leaves a screen grey for seconds.
- **A recording has the first changes of each life,** as `early` lines, and `record` gives 3 if its state lost changes.
- **`replay --onto` gives desks no state before it has all of that moment's,** nor before its staleness shows. A standby stays fresh, unless it shared a plain topic with the dead publisher, and many short jobs no longer use up its descriptors.
- **`doctor --probe` tests `unicast_ports`,** so both ends need this build. `doctor` and `ls` fail for a host among `peers` that only others hear (they may watch 3 s longer to be sure), and `doctor` joins at most 2,048 groups.
- **`replay --onto` gives desks no state before it has all of that moment's,** nor before its staleness shows. A standby stays fresh, and many short jobs no longer use up its descriptors.
- **`doctor --probe` tests `unicast_ports`,** so both ends need this build. `doctor` and `ls` fail for a host among `peers` that only others hear, and `doctor` joins at most 2,048 groups.
- **`get --expect` gives 1 for a topic that nobody keeps.**
- **A desk whose tables are crowded** no longer loses a rewind untold, stalls a stream of several topics, or calls a hung feed's topics current.
- **A closed publisher that is heard and answers nothing** holds up its successor for half a window, and not a whole one. What a desk lacks of it is then named.
- **A busy watcher with a backlog finds new publishers.**
- **`close` fails if the interface has had no carrier throughout.**
- **A misspelt `LINESIDE_*` variable is refused**, and the nearest is named, so that a typo cannot turn encryption off.
- **So is an `/etc/lineside.toml` that cannot be reached,** such as a link to a volume that is not mounted.
- **`lineside stat` is safe to run as root** beside hostile users. Its metrics and JSON say whose each page is, as `uid`.
- **A subscription just after a publisher's virtual machine was frozen** gets its first messages, or a notice for them.
  So does one whose own machine was frozen while a publisher began, if it heard any publisher as it froze or hears an older one later.
- **An `Overtaken` notice names no message that was delivered,** unless that would take over 4,096 notices at once.
- **A successor may start while a closed life is still sending.** It waits its turn, where the two were called a conflict and mixed.
- **Short jobs of one name** are delivered in more cases where they were only named, and a desk whose socket keeps overflowing learns of a death within about a window.
- **A watch is not complete without a publisher whose state it never heard of,** as in a cut. Publishers say how many topics of state a life ended with (a change to the wire format).
- **A desk whose host has just booted** puts lives that are older than that in their order.
- **Without multicast, lives that linger are delivered in their order,** also to a desk that polls once a second. A restart is followed some 50 ms later there.
- **A slow desk's subscription begins no earlier for its slowness,** and one with many `peers` that are down tries them all by its second poll.
- **Publishers vouch for each other.** A life that a desk missed altogether, in a cut or under a key in a pause, gets the open notice for `>` if another publisher heard it.
  One that the network shuts out is found by unicast if it hears or is heard by another, on any host.
- **Desks behind a narrow link no longer fill it between them.** Their leases begin at one allowance, and are cut as far, however many they are.
  A desk that lags holds up no other's holes, and jitter no longer stops a desk from catching up.
- **Forgeries and recordings do less.** They can no longer panic a watcher, keep a watch from being complete, aim desks at a
  bystander, or fill a desk with lanes or an observer with topics.
- **More desks without multicast fit in `unicast_budget`:** those whose copies of a light feed do not, fetch it. One desk's tunnel no longer splits everybody's packets.
  A desk finds the successor of a closed publisher though its multicast fails between the two, also on another host.
  A close counts from its call, so a successor that opens at once on a busy host is no twin. A desk that seldom polls keeps up with quick restarts.
  A rewind into a closed life that a desk had passed over gets exact notices.
- **A tunnel is found sooner,** and a long, lossy path less often makes a publisher seem silent.
- **One address can no longer draw a publisher's whole budget for catching up** by fetching the same messages again and again.
- **A running watcher gets the last state of a publisher that completes and closes at once.**
- **A watch waits for a publisher that left before naming its topics,** and for 1.2 s for a peer that does not answer.
- **The child of a fork no longer keeps a publisher's port.** In Python, `declare_state` refuses a topic that was used without state.
- **A snapshot is no longer begun again for each desk that starts,** so the first does not wait for the last.
- **A watcher's memory is capped,** at 1 GiB of keys or four times `state_bytes`. A stream that does not fit is out of date.
- **With a key,** unicast that is overtaken is no longer dropped as a replay, recordings cannot spoil a publisher's answers, and copies
  cannot cut off a desk with `peers` once it has been heard.
- **In Java, a message and its payload may be kept.** `pollBorrowed` and `borrowPayload` lend them without allocating.
- **An epoch prints as 16 hexadecimal digits in every language.** In Java it is now an `Epoch`, not a `long`.
- **Python** takes `async with`, and a `timedelta` for any length of time. **C** builds from a checkout with `pkg-config`.
- **A stale desk is told so.** Every message has an age. `Behind` and `Current` say when a topic lags by `behind_after`
  (250 ms), `Deaf` that no publisher is heard, and `top`, `stat` and the metrics agree. `Silent` is no longer said to a
  desk that is only slow. `sub` exits with 1 if it never hears a publisher. Events may gain kinds and fields. Records,
  heartbeats and reports changed on the wire, and there is a new packet, Digest.
- **In Rust, a `Batch` ends early if the application turns slow,** and the next has the rest. So it has no `len`, and is not `Clone`.
- **Ages, `Behind`, `Current`, `Deaf`, `Hearing` and the freshness query are in C, Python and Java.** A C program gets
  the new kinds once it defines `LINESIDE_ALL_EVENTS`. In Java and Python they have no publisher or epoch, and `Event`
  is no longer a closed set. Java's `Event.Cause` is no longer an enum.
- **`unsubscribe` leaves no silent gap.** A subscriber that is behind still gets what was published before the call, or notices for it.
- **A bus takes 2 × `groups` addresses,** the second half for catching up, and `doctor` checks that all can be joined. Names
  now pick among 96 blocks of 2,048. The default bus stays where it was, and about half of the others move down by 1,024.
  `groups` is at most 32,767.
- **A desk follows a publisher that takes seconds to answer it,** as a starved one may.
- **Publishers that restart together no longer swamp their desks,** and one that lives for a single round trip is announced.
- **Topics that nobody wants cannot fill a subscriber's table of names** and shut out one that is wanted.
- **`lineside-lab swarm --large` and `--narrow`** draw whole control centres, and crowds behind a narrow link. Every swarm judges stability.
- **Simulated desks share one copy of what they hold back,** so a crowd at full size takes far less memory. The results are the same.
- **The audit's scenes `rerun` and `jam` are now `catch-up` and `tight-crowd`.** A run whose nodes were started late is NOT PROVEN.
- **A simulation stops at `--memory-gib` and reports FAILED.** `--wake-us` and `--kernel-sockets` make it less kind.
- **Desks need no multicast.** `peers` lists the publishers' hosts, and works from behind NAT. A desk whose multicast fails carries on by unicast, and goes back by
  itself. Publishers listen at `unicast_ports`, and spend at most `unicast_budget`. The events `Unicast`, `OverBudget` and `Multicast` are new in every language.
- **A tunnel with a small MTU loses nothing,** and needs no setting. Hello and Welcome changed on the wire, and Knock, Greeting, SizeProbe, Filler and Fragment are new.
- **A desk reminds a switch that has forgotten its groups** within two seconds, also beside a publisher or a paused desk.
- **Routers are spared.** Publishers keep their groups when others come or go. With `ttl` above 1, lanes take half of `groups`, and publishers keep out of the control group. With `sources`,
  each lane is joined for its own publisher alone. Heartbeats, reports and Status changed on the wire.
- **`dscp` and `catch_up_dscp`** mark two classes of traffic.
- **`doctor`, `top`, `stat` and the alerts notice** forgotten groups, a full table, unheard publishers, missing multicast, a small MTU and a `groups` that differs, and name each cure.
- **`make test-networks`** runs the bus on Open vSwitch and across FRR's PIM routers. Workloads have the fault `forget`, and `classes`.
- **Recovery is one design, in place of many special cases.** A desk catches up under a lease that it lowers when its path or core is
  full. Crowds catch up on shadow groups. NAKs are answered with parity, and nothing is sent again while it may still arrive.
  When most desks are strained, a publisher lengthens its blocks.
  - Lane headers, Nak, Heartbeat, reports, Fetch and Replay changed on the wire, and Fetched and SharedReplay are gone. Builds from
    before this, such as the tag `round-1`, cannot share a bus with later ones.
  - Desks behind one link leave the live groups and return together, and a minority that cannot get round them can lengthen the blocks.
  - A bus takes twice as many multicast addresses as `groups`, and more switch entries while a crowd catches up.
  - The gauges `block_time_us` and `off_lanes` are new, and the counter `reruns` is gone.
- **Keyed state, with no server.** `put` and `delete` on a topic declared for it, and a `Watcher` or `LiveMap` that gets the present state, `Synced`, and then every change
  or only the latest. See docs/state.md. The setting `state_bytes`, the counter `snapshot_messages` and the packets SnapshotRequest and SnapshotOffer are new. A publisher
  without state sends the same bytes as before. Workloads take `keys`, `deletes`, `load_s` and `conflate`, and the swarms `--state`.
  - C, Python and Java have it too, each with a live map. The command has `put`, `get` and `watch`, `sub` prints changes as such,
    and `record` and `replay` keep state.
  - `make screen` draws a small railway live in a browser, with buttons that kill its publishers and cut its desk off.
- **A [guide](../docs/guide.md) for application writers,** a [reference of settings](../docs/settings.md), and [a page](../docs/coming-from.md) for those who know Aeron or NATS.
- **Desks can have names.** `desk_name` is shown by `top` and `doctor`. It is carried in reports, and adds nothing to the wire when unset.
- **One lost heartbeat no longer puts a new routed publisher's topics behind.** In a quiet start it beats every 100 ms, not 150.
- **Routed publishers that start together begin with few lanes,** and no longer swamp a slow router. They take up to 100 s to have them all.
  Busy ones have more within seconds. Lanes are used once desks have heard their probes, so behind slow routers the first messages can wait for three quarters of the window.
- **`top` and `doctor` name a desk whose path has an MTU under 1,280.** The desk reports it in a new bit, `has_tiny_mtu` (a change to the wire format).
- **A publisher that cannot send says so.** `publish` fails with the new `Error::CannotSend` if its thread has died or its host has another address,
  and `close`, which now returns a result or a status, fails if nothing left the host. `pub` and `put` then give 1. The alert `PublisherCannotSend` is new.
- **A log that is full, stuck or gone stops nothing.** Warnings from a running bus come from threads of their own.
- **A desk follows its host to a new address,** and takes multicast only from its own interface, so trials on `lo` stay there.
- **Desks that can send but not receive no longer fill a publisher's unicast buffer.**
- **In Rust, leaving a batch early loses nothing.** The next poll has the rest, for a `Watcher` too.
- **Python** loses no events to an exception from a signal's handler, lets finalizers use a watcher, and closes publishers at the end of a `multiprocessing` worker.
- **A clean close keeps the window.** By default `close` returns when the last message has left the window, up to 10 s later, where it took 500 ms.
  In Rust `close_linger` is now an `Option`. `lineside pub` and `put` say why they wait, and a second Ctrl-C ends them.
  A publisher that finds none of `unicast_ports` free waits for one that is closing. In Python, a publisher that is collected closes in the background.
- **Old state is no longer called live** after a close, after `unwatch` and `watch`, or because `Stale` overtook `Removed`. A watch is not fresh, nor newly
  complete, while it may lack a topic, and a twin neither deletes keys nor makes it complete.
- **`LiveMap::changes` gives all that has changed,** and `wait_until_complete` returns if the watch is ended.
- **`put --follow` refuses a last line with no newline,** which could delete a key.
- **Epochs.** Lives that close during a desk's cut or pause are delivered in their order, or else named, and hold up no successor. A closed
  publisher's heartbeats carry `closed_at`. A killed twin ends after a window. A desk still finds publishers after any number of crashes, and however
  seldom it polls, and tells no epoch twice when its table is crowded.
- A rewind that reaches a lingering publisher after its `Closed` gets loss notices. A life that starts as a cut ends waits for the one before it.
- **Rewinds and dropped topics leave no silent gap.** A rewind goes back in a stream that is already followed, or gets a `Loss` with the new cause `Overtaken`. What expires while
  the publisher is sought is named. Dropping topics no longer holds up the rest of their stream, and a second topic of a stream begins at its own call.
- **A desk that catches up no longer takes its neighbours' room.** Backlogs give way, two strained desks can lengthen blocks, each stream is on one lane,
  and lanes and shadows together fit in `groups`. Heartbeats and fetches changed on the wire. It costs latency: see `journal/bugs/`.
- **`sub` and `record` give 3 if they stop without what was published before,** for which they wait up to 2 s. A recording ends with a line `end`,
  and `replay` gives 3 for one that stopped behind or was cut short.
- **`replay --onto` plays losses, crashes and stale spells as such.** Desks used to see no gap, a clean close and live state.
  What was recorded during a stale spell arrives late, and so is not shown as live.
- **In Python and Java, a batch in which the application unsubscribes** also ends early if the application turns slow.
- **A desk that is far behind its socket** fetches or names a new publisher's first messages at once.
- **An empty batch means that nothing is waiting.** A desk that polled until it had none, once a frame, could starve after a cut and lose messages.
- **A watcher's batch ends early too** if the application turns slow, in every language, and `Stale` comes first. `Watcher::poll` no longer knows its batch's length.
- **A desk gets its state however slow its link, large the state or short the window.** It goes on with the next snapshot where the last left off. A snapshot is
  kept for a window from its end, and at least 2 s. Desks that fetch different snapshots are no longer taken for a crowd.
- **Partial and failed multicast.** With only the heartbeats lost, gaps are repaired or named, and copies of the heartbeats begin (Hello and Status have a new bit). A desk with no `peers` whose multicast has failed looks for new publishers
  at the hosts that it knows of, and is told `Behind` of `>` meanwhile. A desk on copies is back at once after a cut, and neither stragglers nor a late hello hold it up. A tunnel is found through loss, after congestion and by many desks at once (SizeProbe has a new flag).
- A desk on copies finds the successor of a publisher that has closed. A tunnel is found though the backlog is expiring. A switch that forgets only the control group is reminded before anyone is called `Silent`.
- **A slow desk is told the truth about its publishers.** One that is behind its socket acts on heartbeats, one whose socket overflows calls nobody `Silent` for that, and one that reads in bouts notices a publisher's death.
  A `Transport` may say how much it dropped (`overflow_drops`).
- **A watch that expects nobody is not fresh while a publisher that may have its topics cannot be asked,** and `get` then fails. `watch_expecting` and `--expect` say who matters.
- **What a desk cannot know, it says.** A publisher that is unheard for a window gets its open notices with no successor, and its messages resume after them if it
  comes back. One that may have declared a wanted topic unheard, or that does not answer, brings `Behind` of `>`, and in the end the open notice for `>`. A `Loss` can
  now be of an epoch that had no `NewEpoch`.
- **A desk that polls once for each frame, or a publisher under a CPU quota, no longer slows catching up to a crawl.** A `Transport` may say how long each datagram has waited.
- **A publisher that the network shuts out is looked for by unicast,** as when its `ttl` is too small or a bridge drops the end of `sources`. A desk that knows of one is told `Behind` of `>`.
  A publisher that its own `sources` leave out refuses to open. A dead host that a publisher names as it wakes from a pause raises no alarm.
- **A small `held_bytes` no longer loses large messages.** Their pieces go straight to their places, and may borrow the room for assembling.
- **In Python and Java too, a batch ends early if the application turns slow,** so that `Behind` comes before the next message.
- **A watch with the wrong key is not complete,** where it took the bus for empty. In C, Python and Java, look-ups refuse malformed patterns, and `get` a wildcard.
- **A desk with `peers` and the wrong key is told that the key is why it is `Deaf`.** A publisher answers a knock that it cannot open with an empty datagram, even if many desks knock together.
- **Ticking feeds no longer starve repair, and a shared outage draws few NAKs.** Strained publishers spread their bursts. A desk waits up to 35 ms before it asks for an outage.
- **The desks of one host have one vote on block time,** and one slow desk no longer slows a crowd that is catching up.
- **A watcher that is slow over one feed still gets the state of another.** Crowds that need different snapshots of a topic wait for one other at most.
- **With a key,** copies are refused beyond 4,096 senders, another desk's recorded requests cannot cut off a desk with `peers`, and such a desk is told if a publisher has missed a rotation.
- **No other user can take a publisher's port** as it renews its socket, and no other site can frame the example screen. `ls` and `top` say when they have no room for more topics.
- **A desk that its switch has forgotten goes on hearing heartbeats beside a paused one,** under IGMPv2 and in sparse mode too. Every publisher repeats them on a standby group, and no longer on group 1.
- **Routed publishers hear each other on group `2G − 1`,** and not `G`, so all must be upgraded together. A desk on their network no longer keeps far desks from hearing them.
- **Busy routed publishers that start together take turns too,** for up to 7.3 s, and probe their lanes first, so that they do not swamp a rendezvous point.
- **A snapshot no longer crawls over a path whose delay swings.**
- **An application that draws after each batch keeps up.** Its batches used to shrink to one message.
- **A key file that hangs stops nobody,** and `keygen --rotate` keeps its access list.
- **A watch with `peers` tries every port several times** before it is complete. `sub` and `record` wait, as they stop, for topics and publishers that they may not know yet.
- **`ls` lists every topic or fails, and `top` says when its counts are of the worst desks only.** `doctor` fails a path with an MTU under 1,280, and a publisher with a smaller `max_datagram`.
- **`DeskNetworkLoss` works on light feeds,** by the new counter `packets_in_turn`. A replay no longer turns a restart into a `NameConflict`.
