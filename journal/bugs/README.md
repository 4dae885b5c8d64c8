# Bugs

One file for each: how it showed, its cause, the fix, its test and what it cost. [Tests that changed](../changed-tests.md) on the way are listed apart.

## Open

- [A crowd on a half-full link stays late for seconds after a short cut](a-crowd-stays-late-after-its-cut.md)
- [Behind a link with 1.3 times the room that it needs, desks with no fault still lose messages](a-rack-with-little-room-loses-messages.md)
- [Without the key, recorded heartbeats make a sound screen look stale](a-recording-greys-a-screen.md)
- [Desks whose cores are busy take seconds to get over a short pause](busy-desks-catch-up-slowly.md)
- [Forty busy publishers that start together may swamp a router in sparse mode](busy-routed-publishers-start-together.md)
- [A desk that polls once a second loses messages after a long cut](desk-that-polls-once-a-second.md)
- [A desk that its switch has forgotten stays without multicast, if a paused desk shares its host](forgotten-beside-a-paused-desk.md)
- [A switch that forgets only the control group still makes a sparse publisher silent](forgotten-control-group-and-a-sparse-feed.md)
- [A crowd that catches up can make a switch flood, and then its neighbours freeze](full-table-floods.md)
- [One host can pose as many desks, and one desk can use up what is set aside for unicast](one-host-can-outvote-the-desks.md)
- [Desks without multicast lose messages once their copies pass the budget](over-the-unicast-budget.md)
- [A desk whose socket always overflows is told very late that a publisher has died](overflow-delays-an-open-notice.md)
- [A replay shows changes that were recorded as stale as live](replay-shows-late-changes-as-live.md)
- [A desk that starts on a path that holds packets up is late for over half a second](slow-start-on-a-reordering-path.md)
- [With the smallest hold, large messages can freeze a screen](small-hold-freezes-a-screen.md)
- [Some shared outages still draw many NAKs](some-shared-outages-still-draw-many-naks.md)
- [Desks behind a tunnel freeze a healthy desk that shares their shadow](stuck-members-starve-a-shadow.md)
- [A desk without multicast can still miss the successor of a publisher that closed](successor-missed-as-multicast-fails.md)
- [Two publishers that wake from a pause in turn can make every screen grey for a window](two-waking-publishers-grey-every-screen.md)

## Partly fixed

- [A full table of senders lets copies through the envelope](a-full-table-lets-copies-through.md)
- [A large bus falls behind for good, on a network that could carry it](a-large-bus-collapses-with-no-fault.md)
- [One slow or cut desk makes its healthy neighbours lose messages](a-sick-desk-costs-its-neighbours.md)
- [A life that starts just as a cut ends costs the one before its messages](born-as-a-cut-ends.md)
- [One without the key can cut off a desk with `peers`, and what is sealed for it opens at another](copies-cut-off-a-desk-with-peers.md)
- [One desk that loses multicast makes its rack lose messages](copies-for-one-desk-fill-its-racks-link.md)
- [A publisher that wakes from a pause turns every screen grey for 15 s](dead-host-greys-every-screen.md)
- [A publisher that runs in fits after a long pause sends its backlog faster than desks can take it](fits-hurry-a-backlog.md)
- [A desk whose machine was frozen skips the start of what began meanwhile](frozen-machine-joins-late.md)
- [A subscription just after its publisher's machine was frozen skips its first messages](frozen-publisher-joined-late.md)
- [A publisher that is heard but cannot be asked is passed over without a word](heard-and-never-admitted.md)
- [Desks that hear multicast again stay within the unicast budget, and lose messages](held-to-the-unicast-budget.md)
- [The lab passes losses and silent gaps at a desk that has a fault](lab-excuses-impaired-desks.md)
- [The lab passed a run in which nothing arrived](lab-passed-empty-runs.md)
- [A watcher of a publisher with 32,000 topics falls ever further behind](many-topics-never-current.md)
- [Python and Java hand over old messages before `Behind`](old-messages-before-behind.md)
- [One desk that asked for everything, again and again, drew 2 Gbit/s](one-desk-draws-two-gigabits.md)
- [A desk misses a publisher that the network shuts out, and is called current](publisher-shut-out.md)
- [Sick desks in another rack stop a crowd from catching up](sick-desks-starve-a-backlog-elsewhere.md)
- [Desks that start one after another keep each other from their state](starting-desks-hold-each-other-up.md)
- [Feeds that tick together leave healthy desks behind for good](ticking-feeds-fall-behind-for-good.md)
- [A tunnel is found seconds late, or never, if the path also loses packets](tunnel-found-late.md)

## Fixed

- [A copy of a running machine repeated nonces, unless its kernel reseeded](a-cloned-machine-repeats-nonces.md)
- [In Python and Java, one publisher's close held up the rest of the program for ten seconds](a-close-holds-up-the-program.md)
- [A feed that is delayed little by little was said to fall behind with no notice](a-creeping-delay-was-said-to-go-untold.md)
- [A desk in a crowd whose hold is full never catches up](a-crowd-with-full-holds-never-gains.md)
- [A forged stamp panicked a debug build](a-forged-stamp-panics-a-debug-build.md)
- [Any local user could make root's `lineside stat` open a file, hang, or eat all memory](a-local-user-can-hang-stat.md)
- [Screens freeze for seconds when a lossy path becomes longer](a-longer-lossy-path-freezes-screens.md)
- [A publisher could fill a watcher's memory without bound](a-publisher-can-fill-a-watchers-memory.md)
- [A loss that all desks share draws NAKs from many of them](a-shared-outage-draws-naks-from-everyone.md)
- [Another web site could press the example screen's buttons](another-site-can-press-the-screens-buttons.md)
- [The audit called a starved run kept](audit-passed-starved-runs.md)
- [In Rust, `break` or `?` inside a batch drops the rest, loss notices included](break-drops-batch.md)
- [A screen that seldom asks for changes stays seconds behind](changes-gives-a-part.md)
- [The checker panics at a paused desk that holds no topic](checker-overflows.md)
- [A clean close took the window away after half a second](close-cut-the-window.md)
- [A publisher whose address had changed took ten seconds to close](close-waits-with-no-address.md)
- [The keys of a publisher that has closed stay live while it lingers](closed-keys-stay-live.md)
- [A snapshot of a life that has closed holds up the next life](closed-snapshot-holds-up-successor.md)
- [Closing publishers took every port, and their successors could not be found](closing-publishers-take-every-port.md)
- [A watch is complete and fresh, and lacks a topic that its publisher has had for seconds](complete-without-a-topic.md)
- [Dead epochs take a quarter of a desk's core](dead-epochs-cost-time.md)
- [A dead publisher's last messages are never named, unless it is restarted](dead-tail-never-named.md)
- [Desks that can send but not receive slow down a healthy desk's catch-up](deaf-rack.md)
- [After its address changes, a desk misses every new publisher, and is called current](desk-address-changes.md)
- [A desk that polls once for each frame of its screen catches up at a crawl, and loses messages](desk-that-polls-by-frames.md)
- [A dropped topic's last messages vanish with no notice](dropped-topic-vanishes.md)
- [Dropping many topics stalls those that are kept, until they expire](dropping-topics-stalls-the-rest.md)
- [A life that has closed is announced after its successor](earlier-life-announced-last.md)
- [A publisher that comes back to a crowded desk is delivered twice](epoch-told-twice.md)
- [`pub` and `put` told of an error ten seconds late, and `replay --onto` not at all](errors-told-after-the-close.md)
- [A subscription's first messages are named though they arrived, or come though they are older than it](first-notice-names-what-arrived.md)
- [A busy publisher that runs in fits after a long pause never gets through its backlog](fits-after-a-long-pause.md)
- [A publisher that runs in fits overflows a link that could have carried it](fits-overflow-a-narrow-link.md)
- [Forged heartbeats made every desk flood a bystander, and grow without bound](forged-heartbeats-flood-a-bystander.md)
- [A switch that forgets only the control group makes a healthy publisher silent](forgotten-control-group-called-silent.md)
- [A watch is complete and fresh without a live publisher that does not answer](fresh-without-a-publisher.md)
- [`put --follow` deletes a key if its feed dies in mid-line](half-a-line-deletes-a-key.md)
- [A killed twin keeps its topics behind for hours](killed-twin.md)
- [The lab excused healthy desks' losses just where the bus failed, and their freezes everywhere](lab-excused-full-links.md)
- [A hello that comes late stops a desk's copies](late-hello-stops-copies.md)
- [A dropped topic whose name comes late is never named](late-name-of-a-dropped-topic.md)
- [A life that is found after its successor is never told, and holds up the next](life-found-after-its-successor.md)
- [A log that cannot be written kills a publisher's thread, and `publish` goes on saying yes](log-kills-publisher.md)
- [A live desk is handed what is published on `lo`](loopback-reaches-live-desk.md)
- [2 MB of datagrams took 614 MiB at a desk, and it stayed taken](made-up-lanes-fill-a-desk.md)
- [Made-up topics could take gigabytes from `ls` and `top`](made-up-topics-fill-an-observer.md)
- [A dead publisher that a desk never admitted greyed its screen for longer than the window](named-host-greys-past-the-window.md)
- [A path that is only a few bytes too narrow freezes a stream for three seconds](nearly-wide-enough-path.md)
- [A desk whose multicast has failed misses a new publisher, and is called current](new-publisher-without-multicast.md)
- [After 900 crashes a desk never finds a publisher again](nine-hundred-crashes.md)
- [After `unwatch` and `watch`, an old change is called live](old-change-after-a-new-watch.md)
- [Without the key, a desk's own old requests could cut it off from a publisher that had restarted](old-requests-cut-off-a-desk.md)
- [One lost heartbeat puts a new routed publisher's topics behind](one-lost-slow-beat.md)
- [A catalog that named one topic of state twice panicked every watcher](one-name-twice-panics-a-watcher.md)
- [One slow application keeps a whole rack from catching up](one-slow-desk-holds-every-backlog.md)
- [With only the heartbeats lost, one lost packet stops a stream for ever](only-heartbeats-lost.md)
- [A desk whose own socket overflows calls a healthy publisher silent](overflow-taken-for-silence.md)
- [With a key, unicast that was overtaken was dropped as a replay](overtaken-unicast-taken-for-a-replay.md)
- [A pattern that is dropped during a pause misses a dead publisher's new topic](pattern-dropped-during-a-pause.md)
- [`pub` gives 0 when a firewall refuses every datagram](pub-with-every-send-refused.md)
- [After its address changes, a publisher accepts messages that it never sends](publisher-address-changes.md)
- [A publisher on a crowded core serves its desks at a fraction of their leases](publisher-that-runs-in-fits.md)
- [In Python 3.11, a finalizer that uses a watcher hangs the program](python-finalizer-deadlock.md)
- [In Python, an exception from a signal's handler loses messages, with no notice](python-signal-loses-events.md)
- [In Python, a publisher in a `multiprocessing` worker is not closed at exit](python-worker-exit.md)
- [A desk that was already fetching got a burst at a twentieth of its speed](ration-slows-a-burst.md)
- [A desk that reads in bouts never finds out that a publisher has died](reading-in-bouts-hides-a-death.md)
- [`record` gave 0, and called its file whole, without the state that it was still fetching](record-stops-without-its-state.md)
- [Without the key, a few recorded heartbeats a second kept new watches from ever being complete](recorded-heartbeats-hold-up-watches.md)
- [With a key, a recording greyed every screen for a window after it had stopped](recorded-host-greys-screens.md)
- [Without the key, recordings made a publisher seal answers that a desk could not open](recordings-spoil-a-publishers-answers.md)
- [`replay --onto` turns a gap into none, and a crash into a clean close](replay-hides-gaps.md)
- [A replay shows a dead publisher's state as live](replay-shows-dead-state-as-live.md)
- [A rewind passes over a publisher that has just closed, without a word](rewind-after-closed.md)
- [A rewind is cancelled in silence if its topic is dropped at once](rewind-cancelled-by-a-quick-drop.md)
- [A rewind that expires while its publisher is sought is never named](rewind-expires-unnamed.md)
- [A rewind silently skips messages that its stream has passed](rewind-skips-what-was-passed.md)
- [Forged heartbeats aim the desks' search for publishers at a bystander](search-aimed-at-a-bystander.md)
- [A second topic of a stream delivers messages that nobody asked for](second-topic-brings-history.md)
- [An application that reads less than once a second never finds a publisher](seldom-polled.md)
- [A desk that is finding a tunnel calls a healthy publisher silent](silent-while-a-tunnel-is-found.md)
- [A desk that is behind its socket ignores every heartbeat](slow-desk-ignores-heartbeats.md)
- [A desk that cannot fetch all its snapshots in one window never gets any](slow-desk-never-in-step.md)
- [A desk without multicast loses messages in a cut well short of the window](slow-return-after-a-cut.md)
- [A small hold loses large messages](small-hold-loses-large-messages.md)
- [With a short window or a very large state, no snapshot is ever offered](snapshot-expires-unoffered.md)
- [`Stale` overtakes `Removed` and `Synced`, so an old value is drawn as live](stale-overtakes-removed.md)
- [A new watch calls a snapshot live that is older than the watch](state-older-than-its-watch.md)
- [`record` and `sub` give 0 when they stop with a gap that they know of](stopping-with-a-gap.md)
- [Late copies from a dead publisher hide its successor](stragglers-hide-a-restart.md)
- [`sub` stops early, and gives 0, when the reader of its standard error goes](sub-stops-with-its-log.md)
- [A desk whose multicast has failed never finds the successor of a publisher that closed](successor-of-a-closed-publisher-without-multicast.md)
- [Seven tests fail now and then](tests-that-failed-now-and-then.md)
- [A topic that is declared during a cut passes for current, and can be lost with no notice](topic-declared-unheard.md)
- [A desk behind a tunnel whose backlog is expiring never finds the tunnel, and loses the rest](tunnel-and-a-short-window.md)
- [Desks behind a tunnel lose messages while they wait for answers to their probes](tunnel-before-many-desks.md)
- [A twin, even a dead one, deletes keys and leaves the watch complete](twin-deletes-keys.md)
- [A settings file that cannot be reached turned encryption off](unreachable-settings-turn-the-key-off.md)
- [`wait_until_complete` waits for ever if another thread ends the watch](wait-for-an-ended-watch.md)
- [A desk with `peers` and the wrong key is told that there is no publisher](wrong-key-with-peers.md)
