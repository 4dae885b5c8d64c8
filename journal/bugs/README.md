# Bugs

One file for each: how it showed, its cause, the fix, its test and what it cost. [Tests that changed](../changed-tests.md) on the way are listed apart.

## Open

- [A feed that closes and begins again within a desk's cut stays stale there](a-clean-restart-in-a-cut-freezes-a-feeds-state.md)
- [A feed of 60,000 topics freezes a desk](a-feed-of-sixty-thousand-topics-freezes-a-desk.md)
- [A frozen virtual machine is handed a request after its deadline](a-frozen-machine-is-handed-a-request-late.md)
- [A frozen publisher's old value passes for the later one](a-frozen-publishers-old-value-passes-for-the-later.md)
- [A desk does not catch up while its publisher keeps its own link full](a-full-link-starves-catch-up.md)
- [A lone desk crawls after a publisher's uplink is wide again](a-lone-desk-crawls-after-an-uplink-widens.md)
- [A loss upstream of `pub` costs every topic its repair window](a-loss-upstream-costs-every-topic-its-window.md)
- [A publisher holds its first messages for up to 3 s](a-publisher-holds-its-first-messages.md)
- [A receipt counts a dead desk that wanted nothing](a-receipt-counts-a-dead-desk-that-wanted-nothing.md)
- [A publisher that restarts with fewer rights leaves its allowed topic stale](a-restart-with-fewer-rights-freezes-state.md)
- [A standby that is heard again turns a healthy feed grey](a-returning-spare-greys-a-healthy-feed.md)
- [A rewind after a rolling restart gives an open notice](a-rewind-after-a-rolling-restart-gives-an-open-notice.md)
- [A process that runs in fits catches up slowly if its socket barely holds the feed](a-socket-that-barely-holds-the-feed.md)
- [With all 1,080 desks on one starved machine, the bus collapses and some notices are wrong](a-thousand-desks-on-eight-cores.md)
- [An unanswered rewind's notice reaches back before the rewind](an-unanswered-rewinds-notice-is-too-wide.md)
- [On starved cores, a desk was told late that it was behind](behind-comes-late-on-starved-cores.md)
- [`close` overlooks one of a bridge's several ports](close-overlooks-one-of-a-bridges-ports.md)
- [`desks --expect` fails after a restart beside a publisher of 51845137](desks-fails-after-a-restart-beside-an-old-publisher.md)
- [`get` with `peers` prints a part of the state](get-with-peers-leaves-out-a-publisher.md)
- [`max_age` drops a member's fresh message after a quiet spell](max-age-drops-a-quiet-members-message.md)
- [A desk can mistake which life of a name a member's topic is](members-lives-of-a-name-are-mixed.md)
- [Random loss slows catch-up, which costs small holds messages](random-loss-slows-catch-up.md)
- [A feed's runs that end within a desk's cut are mixed](runs-that-end-within-a-cut-are-mixed.md)
- [A desk that starts on a path that holds packets up is late for over half a second](slow-start-on-a-reordering-path.md)
- [With the smallest hold, large messages can freeze a screen](small-hold-freezes-a-screen.md)
- [Desks that start one after another behind a long, lossy tunnel lose messages](starts-behind-a-long-lossy-tunnel.md)
- [Two ends of a feed's topic that a desk misses](trains-that-one-member-has-done-with.md)
- [A desk that is upgraded while a publisher lingers is unheard](upgraded-desk-is-unheard-by-a-lingering-publisher.md)
- [Worlds of trains in which a desk is still wrong](worlds-of-trains-that-still-fail.md)
- [Simulated worlds with retired topics and slow readers fail](worlds-with-retirements-fail.md)

## Partly fixed

- [A desk with a short backlog loses messages behind desks with a hopeless one](a-backlog-waits-for-a-hopeless-one.md)
- [A publisher keeps a backlog unsent, for late wake-ups or for two desks' votes](a-backlog-waits-for-late-wake-ups-and-two-votes.md)
- [Over 1,024 desks on its subnet stop a publisher's multicast](a-crowded-subnet-stops-multicast.md)
- [The quicker of two LANs dies during a flood, and a desk loses messages](a-dead-quick-lan-costs-a-flood.md)
- [On a path whose delay swings, a desk that hears only heartbeats never catches up](a-desk-that-hears-only-heartbeats-forgets-its-jitter.md)
- [A feed that has fallen behind stays behind](a-feed-that-falls-behind-stays-behind.md)
- [A feed that is faster than its link starves catch-up](a-feed-that-outruns-its-link-starves-catch-up.md)
- [A publisher whose link or core is full lets what it owes expire](a-full-publisher-starves-what-it-owes.md)
- [A desk that can never catch up stays a window behind for good](a-hopeless-backlog-is-never-given-up.md)
- [A large bus falls behind for good, on a network that could carry it](a-large-bus-collapses-with-no-fault.md)
- [A lease climbs from its allowance too slowly for a window of a second](a-lease-climbs-too-slowly-for-a-short-window.md)
- [After one pause of a publisher, healthy desks lose messages](a-pause-swamps-a-minority.md)
- [A queue passes for a frozen clock, and a subscription gets a needless `Overtaken`](a-queue-passes-for-a-frozen-clock.md)
- [A desk behind a shaper is flooded by merged lanes, and stays so](a-shaper-passes-for-a-wide-link.md)
- [A loss that all desks share draws NAKs from many of them](a-shared-outage-draws-naks-from-everyone.md)
- [One slow or cut desk makes its healthy neighbours lose messages](a-sick-desk-costs-its-neighbours.md)
- [A site behind a short queue loses messages after its publishers were cut off](a-site-lags-after-its-publishers-are-cut-off.md)
- [With a stock socket buffer, a desk that sleeps between polls loses messages](a-sleep-outlasts-the-socket.md)
- [A desk never follows a publisher that takes over a second to answer](a-slow-publisher-is-never-followed.md)
- [A desk that is offered more than it can read delivers a fraction of that](a-swamped-desk-collapses.md)
- [Large messages expire after a publisher's narrow link is wide again](a-wider-uplink-goes-unnoticed.md)
- [`TooOld` names a young hole that follows an old one](a-young-hole-follows-an-old-one.md)
- [On a large bus, ages drift to 12 ms too old](ages-drift-on-a-large-bus.md)
- [A backlog crawls over a path that has become wide again, and expires](an-empty-path-is-still-narrow.md)
- [Under a key, an old recording brings a false loss notice](an-old-recording-brings-a-notice.md)
- [Forty busy publishers that start together swamp a router in sparse mode](busy-routed-publishers-start-together.md)
- [Catch-up crawls after a spell of heavy loss](catch-up-crawls-after-heavy-loss.md)
- [Catch-up yields to bursts on a link that has room, and its backlog expires](catch-up-yields-to-bursts-on-a-link-with-room.md)
- [`close` overlooks a bridge's uplink, a card's last second and a firewall](close-overlooks-a-bridge-a-card-and-a-firewall.md)
- [One desk that loses multicast makes its rack lose messages](copies-for-one-desk-fill-its-racks-link.md)
- [Ctrl-C made a bridge skip messages if `pub` ran under a wrapper](ctrl-c-skips-messages-under-a-wrapper.md)
- [A replayed close makes a topic current, and a slow clock hides a crash](dates-of-lives-that-never-answered.md)
- [A desk that polls once a second loses messages after a long cut](desk-that-polls-once-a-second.md)
- [`doctor` judged `audit_dir`, and not the desk's own log](doctor-judges-audit-dir-and-not-the-desks-log.md)
- [A desk that fetches a quiet topic's snapshot waits for those that start after it](first-desk-waits-for-latecomers.md)
- [A crowd that catches up can make a switch flood, and then its neighbours freeze](full-table-floods.md)
- [Large messages expire on a slow link that several publishers fill](large-messages-expire-on-a-shared-slow-link.md)
- [Behind a very deep queue, a loss notice comes late](late-notice-behind-a-deep-queue.md)
- [Loss notices are late on a port that is too narrow for the heartbeats](late-notices-where-heartbeats-do-not-fit.md)
- [At the cheapest price, late wake-ups hold a publisher below its own feed](late-wake-ups-hold-a-gentle-publisher-below-its-feed.md)
- [A publisher overruns its own link through a bridge or a driver with no timestamps](links-that-give-no-reports.md)
- [A few desks with very lossy ports make another rack lose messages](lossy-desks-fill-anothers-link.md)
- [A watcher of a publisher with 32,000 topics falls ever further behind](many-topics-never-current.md)
- [A train in a member's backlog passes for another, or is dropped unsaid](members-backlogs-pass-for-other-trains.md)
- [After several faults a feed repeats, reorders or skips messages](members-guessed-lives.md)
- [What only an absent member had is lost unsaid, or its replay comes twice](members-that-a-desk-never-heard.md)
- [Beside a namesake, a restart costs messages that are on disk](namesakes-restart-costs-what-is-on-disk.md)
- [Small holes that are no longer fresh wait until they expire](old-holes-wait-behind-fresh-ones.md)
- [One host can spend all of `unicast_budget`](one-host-spends-the-unicast-budget.md)
- [Overload feeds itself, and brings notices for publishers that live](overload-feeds-itself.md)
- [Desks without multicast lose messages though the bare messages would fit the budget](peers-near-the-budget.md)
- [Python's list edits itself, and hides old messages](pythons-list-edits-itself.md)
- [Desks' requests and catch-up hold up `publish`](recovery-holds-up-publish.md)
- [Repairs take the room that a crowd's backlog needs](repairs-take-the-room-of-a-crowds-backlog.md)
- [`replay --onto` gave desks another history than the recorder's](replay-onto-gives-another-history.md)
- [On overloaded cores, desks and publishers never finish meeting](requests-queue-at-a-starved-publisher.md)
- [A rewind over the only publisher's crash exits with 0](rewind-over-the-only-publishers-crash-gives-0.md)
- [Slow desks freeze the healthy desks of their rack](slow-desks-freeze-their-rack.md)
- [An application that is slow over a few messages gets long batches, and in C grows old within them](slow-messages-pass-for-frames.md)
- [Small worlds that fail, and were not traced](small-worlds-that-were-not-traced.md)
- [Desks that start one after another keep each other from their state](starting-desks-hold-each-other-up.md)
- [A step back of the clock costs an epoch that is on disk](step-back-costs-an-epoch-on-disk.md)
- [On a small bus with slow ports, desks with no fault lose half of their messages](strain-floods-slow-ports.md)
- [Desks behind a tunnel freeze a healthy desk that shares their shadow](stuck-members-starve-a-shadow.md)
- [Many desks behind a lossy link that is over half full lose messages with no fault](thin-lanes-fill-a-shared-link.md)

## Limits

- [A full table of senders lets copies through the envelope](a-full-table-lets-copies-through.md)
- [A life that nobody hears until its successor has begun is only named](a-life-that-is-mute-until-its-successor.md)
- [Without the key, recorded heartbeats make a sound screen look stale](a-recording-greys-a-screen.md)
- [A desk whose machine was frozen skips the start of what began meanwhile](frozen-machine-joins-late.md)
- [One desk can use up what is set aside for unicast](one-host-can-outvote-the-desks.md)
- [A silent gap beside a stand-in](silent-gap-beside-a-stand-in.md)
- [A life that was taken for dead, and lives on unheard, says nothing to a later subscription](taken-for-dead-and-lives-on.md)

## Fixed

- [After a long pause, a publisher lets messages expire that it has not sent](a-backlog-expires-unsent.md)
- [A backlog of many topics is never paid](a-backlog-of-many-topics-is-never-paid.md)
- [A stand-in's folder ends an epoch that is still running](a-backup-ends-an-epoch-that-still-runs.md)
- [A bad line of JSON made `pub` drop the lines after it](a-bad-line-makes-pub-drop-the-lines-after-it.md)
- [One bad sector cut off the rest of a history](a-bad-sector-cuts-off-a-history.md)
- [An application that takes one batch a second falls over a window behind](a-batch-a-second-grows-slowly.md)
- [A message states an old age with no `Behind`](a-batch-states-old-ages-with-no-behind.md)
- [A bookmark outlives its output, or has two users](a-bookmark-is-ahead-of-its-output-or-has-two-users.md)
- [A busy watcher with a backlog ignores new publishers, and stays `Synced`](a-busy-watcher-never-reviews.md)
- [A C program is not told `Behind`](a-c-program-is-not-told-behind.md)
- [A caller judges a server on two LANs by an address that it never heard](a-caller-judges-an-address-that-it-never-heard.md)
- [A request is carried out although two servers have its topic](a-caller-passes-over-a-rival-server.md)
- [State that lacked a change from between two watches was fresh for a moment](a-change-between-two-watches.md)
- [A changed wire kept its format number](a-changed-wire-kept-its-number.md)
- [A change of a history folder's owner or mode is told as a loss](a-chown-is-told-as-a-loss.md)
- [A copy of a running machine repeated nonces, unless its kernel reseeded](a-cloned-machine-repeats-nonces.md)
- [A close could abandon a history's tail, and a finished run was not saved](a-close-abandons-a-historys-tail.md)
- [A clean close after a lapse keeps a topic `Behind` for good](a-close-after-a-lapse-keeps-a-topic-behind.md)
- [In Python and Java, one publisher's close held up the rest of the program for ten seconds](a-close-holds-up-the-program.md)
- [A closed member keeps its feed live](a-closed-member-keeps-its-feed-live.md)
- [A publisher that retires its state topic and closes leaves watches incomplete](a-closed-publisher-with-no-topic-left-leaves-watches-incomplete.md)
- [A server that is collected loses the replies that it owes](a-collected-server-loses-its-replies.md)
- [A feed that is delayed little by little was said to fall behind with no notice](a-creeping-delay-was-said-to-go-untold.md)
- [A crowd behind a starved relay falls a window behind](a-crowd-behind-a-starved-relay.md)
- [A crowd on a half-full link stays late for seconds after a short cut](a-crowd-stays-late-after-its-cut.md)
- [A desk in a crowd whose hold is full never catches up](a-crowd-with-full-holds-never-gains.md)
- [With 196,608 names known, a rewind or a dropped topic loses messages untold](a-crowded-table-loses-messages-untold.md)
- [With 196,608 names known, a stream of several topics is a window late](a-crowded-table-stalls-a-stream.md)
- [A cut counts twice against the way back](a-cut-counts-twice-against-the-way-back.md)
- [A closed publisher that can send and not receive freezes its successor's topics for 10 s](a-deaf-life-holds-up-its-successor.md)
- [A publisher behind a deep queue is taken for a recording](a-deep-queue-passes-for-a-recording.md)
- [A large message that only waits for its turn passes for a hole](a-deferred-message-passes-for-a-hole.md)
- [A delete from before the desk began is ignored](a-delete-from-before-the-desk-began-is-ignored.md)
- [A desk loses its place in `unicast_budget`](a-desk-loses-its-place-in-the-budget.md)
- [`doctor` blames a switch for a desk with `peers`](a-desk-on-copies-blames-a-switch.md)
- [A desk that hears the bus as it leaves takes the wrong network for home](a-desk-takes-the-wrong-network-for-home.md)
- [A desk that crashed twice stayed silent in `desks`](a-desk-that-crashed-twice-stays-silent.md)
- [A desk's own queue passes for a full link](a-desks-own-queue-passes-for-a-full-link.md)
- [A publisher that has lost its address passes for live, or does not notice](a-displaced-publisher-passes-for-live.md)
- [A dropped name comes back, and its numbers skip](a-dropped-name-comes-back.md)
- [A watch keeps a dropped topic's keys for good, if the life that dropped it completes and closes during a short pause](a-dropped-topic-outlives-a-short-life.md)
- [A durable desk delivers an old epoch after a newer one](a-durable-desk-delivers-an-old-epoch-after-a-newer.md)
- [A durable desk does not wait for a member that has just closed](a-durable-desk-does-not-wait-for-a-closing-member.md)
- [A durable desk drops or skips a feed's run beside an odd one](a-durable-desk-drops-a-run-that-it-once-passed-over.md)
- [A durable desk gives up what a member has, or is about to publish](a-durable-desk-gives-up-what-a-member-is-about-to-publish.md)
- [A durable desk ignores what publishers with histories say of other epochs](a-durable-desk-ignores-witnesses-with-histories.md)
- [A durable desk is told that it lost what it had](a-durable-desk-is-told-that-it-lost-what-it-had.md)
- [A durable desk calls a topic current too soon, or behind for good](a-durable-desk-misjudges-freshness.md)
- [A durable desk of many publishers outgrows its memory](a-durable-desk-of-many-feeds-outgrows-its-memory.md)
- [A durable desk's counters and receipt are its live subscriber's](a-durable-desk-reports-for-its-live-subscriber.md)
- [A durable desk skips an epoch because of its publisher's clock](a-durable-desk-skips-an-epoch-by-its-clock.md)
- [A durable desk's tables forget in silence](a-durable-desks-tables-forget-in-silence.md)
- [A history or an audit log that failed showed in no counter](a-failing-disk-passes-for-healthy.md)
- [A desk skips the first numbers that one member missed](a-feeds-first-gap-is-skipped.md)
- [A feed's new topic in a cut puts every earlier period in doubt](a-feeds-new-topic-in-a-cut-spoils-earlier-periods.md)
- [A feed's numbers are skipped, repeated or misnamed](a-feeds-numbers-are-skipped-repeated-or-misnamed.md)
- [A few desks with full ports freeze while blocks shorten after a new load](a-few-full-ports-are-outvoted.md)
- [A key file that hung once is never read again](a-file-that-hung-is-never-read-again.md)
- [A finalizer or a signal's handler deadlocks a durable Python desk](a-finalizer-deadlocks-a-durable-python-desk.md)
- [A publisher's first topic puts every earlier period in doubt](a-first-topic-spoils-earlier-periods.md)
- [A flush just before a block's symbol was due never returned](a-flush-just-before-a-symbol-never-returns.md)
- [A forged catalog crashes a desk that follows a feed with members](a-forged-catalog-crashes-a-desk-of-members.md)
- [With no key, a label that is forged as from a desk takes its answers](a-forged-label-takes-a-desks-answers.md)
- [A forged Locate buys as many searches of the window as fit in a datagram](a-forged-locate-buys-many-searches.md)
- [A forged stamp panicked a debug build](a-forged-stamp-panics-a-debug-build.md)
- [A desk that is short of room calls a hung feed's topics current](a-forgotten-feed-is-called-current.md)
- [A forked child inherits its parent's locks and counts](a-forked-child-inherits-its-parents-counts.md)
- [A forked worker crashes on its own handles](a-forked-worker-crashes-on-its-own-handles.md)
- [A forked worker keeps its parent's port, and the publisher cannot restart](a-forked-worker-keeps-the-port.md)
- [A desk that was frozen with its clock takes a restart for twins](a-frozen-desk-takes-a-restart-for-twins.md)
- [Publishers that share a very slow link never welcome a desk](a-full-link-starves-welcomes.md)
- [After a first hello that waited for ARP, live messages seem 2 s old](a-hello-that-waited-for-arp.md)
- [A history went back to a retired key](a-history-goes-back-to-a-retired-key.md)
- [A history is passed over once its publisher has another scope](a-history-is-passed-over-when-its-scope-changes.md)
- [A history kept the wrong time that its publisher started with](a-history-keeps-the-wrong-time-of-its-start.md)
- [A history that was written on one bus was served on another](a-history-of-one-bus-is-served-on-another.md)
- [A history took far more room than its page said](a-history-takes-more-room-than-was-stated.md)
- [With a hold that is smaller than a round trip, healthy desks lose messages](a-hold-under-a-round-trip.md)
- [A host without the key could keep desks from resuming](a-host-without-the-key-blocks-a-history.md)
- [A Java watcher runs out of heap, and then skips changes](a-java-watcher-runs-out-of-heap.md)
- [A watcher that loses changes while it fetches a snapshot ignores a clean restart for 9 s](a-lapsed-snapshot-holds-up-a-successor.md)
- [A large state aborts a desk that has little memory](a-large-state-aborts-a-small-desk.md)
- [The checker calls a message savable that went with its publisher](a-late-kill-passes-for-a-needless-loss.md)
- [A backup that was copied in late was served out of order](a-late-restore-is-served-out-of-order.md)
- [An application that waits before it reads each batch gets one event a round](a-late-start-gets-one-event.md)
- [A Python worker whose late thread joins the others hangs, and one that it forks closes nothing](a-late-thread-hangs-a-worker.md)
- [A subscription made in a long cut loses messages of a new topic with no notice of its own](a-later-subscription-has-no-notice-for-unnamed-topics.md)
- [A short life fits between two reminders of a desk that knows no publisher](a-life-between-two-reminders.md)
- [`sub`, `record`, `replay` and `watch` give 0 after a life in another wire format](a-life-in-another-format-is-no-loss.md)
- [A life that only the recorder's watcher met ends wrongly](a-life-that-only-the-recorders-watcher-met.md)
- [A list that is mended as a publisher closes hides what it refused](a-list-that-is-mended-at-a-close-hides-a-refusal.md)
- [A feed that moves to a listed host stays behind for good](a-listed-life-never-replaces-a-refused-one.md)
- [With a desk on its own host, a publisher whose interface is down closes well](a-local-desk-hides-a-dead-interface.md)
- [Any local user could make root's `lineside stat` open a file, hang, or eat all memory](a-local-user-can-hang-stat.md)
- [A long window makes healthy members disagree](a-long-window-makes-members-disagree.md)
- [Screens freeze for seconds when a lossy path becomes longer](a-longer-lossy-path-freezes-screens.md)
- [Desks with no fault lose messages when their path's delay steps up and down](a-longer-path-passes-for-a-queue.md)
- [A loss upstream of `pub --input jsonl` never reached desks](a-loss-upstream-of-pub-never-reaches-desks.md)
- [A restarted, sourceless or refused member speaks for more than it can](a-member-speaks-for-more-than-it-can.md)
- [A member stands in for a time that it never knew](a-member-stands-in-for-a-time-that-it-never-knew.md)
- [A member with many jumps costs messages that it has](a-member-with-many-jumps-costs-messages.md)
- [What a mistaken list denies a durable desk is never named](a-mistaken-list-costs-a-durable-desk-messages-in-silence.md)
- [A reused name's messages came before the end of its last topic](a-namesake-overtakes-a-forgotten-retirement.md)
- [A C handler that polls again gets messages twice](a-nested-poll-in-c-repeats-messages.md)
- [A new default route takes a process off the right network](a-new-default-route-takes-an-idle-process.md)
- [A new desk starts from a hung, closed or replaying member](a-new-desk-starts-from-a-hung-member.md)
- [A desk on the second LAN alone never finds a publisher on a new host](a-new-host-is-named-by-its-first-lan.md)
- [A new list leaves the keys of a stray that stopped a minute before](a-new-list-leaves-a-stopped-strays-keys.md)
- [A new load freezes desks that have no fault](a-new-load-freezes-desks.md)
- [A new subscription's first hole is given up as too old](a-new-subscriptions-hole-seems-old.md)
- [A new watch is complete without a publisher that it could know of](a-new-watch-leaves-out-a-publisher.md)
- [`pub` and `put` gave signs of life that their source had not given](a-notice-counts-as-a-sign-of-life.md)
- [A notice or a new run passes for a retirement](a-notice-or-a-new-run-passes-for-a-retirement.md)
- [A passing overload leaves a rack collapsed](a-passing-overload-leaves-a-rack-collapsed.md)
- [A publisher that pauses before its first answer causes a loss notice](a-pause-before-the-first-answer.md)
- [A paused watcher removes a feed's topic ahead of its changes](a-paused-watcher-removes-a-topic-ahead-of-its-changes.md)
- [`get`, `ls` and `doctor` give 0 though a peer's name is not found](a-peer-that-is-not-found-is-left-out.md)
- [A plain publisher and members of its name do not take turns](a-plain-publisher-beside-members.md)
- [A poll sleeps through a signal](a-poll-sleeps-through-a-signal.md)
- [A position first heard after a cut counts as new](a-position-first-heard-after-a-cut-counts-as-new.md)
- [A publisher could fill a watcher's memory without bound](a-publisher-can-fill-a-watchers-memory.md)
- [A publisher's memory grows for as long as it publishes](a-publisher-keeps-the-sizes-of-old-messages.md)
- [A publisher with nothing to send stops reading its queue](a-publisher-with-nothing-to-send-stops-reading.md)
- [With its cable pulled, a publisher closes well](a-pulled-cable-closes-well.md)
- [A queue on the way to one desk holds up all](a-queue-on-the-way-to-one-desk-holds-up-all.md)
- [Behind a link with 1.3 times the room that it needs, desks that lose multicast cost their neighbours messages](a-rack-with-little-room-loses-messages.md)
- [After a publisher has been deaf, desks ration their requests for seconds](a-ration-outlasts-a-publishers-deafness.md)
- [A recorded close ends a silent publisher whose clock was set back](a-recorded-close-after-a-clock-was-set-back.md)
- [A young recording of a close ends a silent publisher](a-recorded-close-ends-a-silent-publisher.md)
- [Without the key, a recording could keep a routed publisher's messages back for seconds](a-recorded-crowd-holds-a-publisher-back.md)
- [A desk that is refused copies never learns of later topics](a-refused-desk-never-learns-of-later-topics.md)
- [A refused member's silence and position count](a-refused-member-moves-cursors.md)
- [A publisher that the list refuses is read like any other](a-refused-publisher-is-read-like-any-other.md)
- [A refused `put` in Python declares its topic](a-refused-python-put-declares-its-topic.md)
- [A topic that was retired while refused stays behind for good](a-refused-topic-stays-behind-after-its-retired.md)
- [One blip brings a false `Silent` at every IGMP query](a-reminder-causes-an-outage-at-every-query.md)
- [A rewind after `unsubscribe` tells a living topic `Retired`](a-renewed-rewind-retires-a-living-topic.md)
- [A renumbered host on two LANs loses its keys, or publishes from an unlisted address](a-renumbered-two-lan-host-and-the-list.md)
- [A replay by the clock was of another time](a-replay-by-the-clock-is-of-another-time.md)
- [A replay gave 0 unless it happened to see something bad](a-replay-gives-0-without-evidence.md)
- [`replay --until` of a live pipe never ends](a-replay-of-a-live-pipe-never-ends.md)
- [A request ends as `Unknown` at a server that had gone before it was sent](a-request-goes-to-a-server-that-has-gone.md)
- [A request's waker deadlocks if it starts another call](a-requests-waker-runs-under-its-lock.md)
- [A restart makes topics `Current` while the source is gone](a-restart-makes-topics-current-while-the-source-is-gone.md)
- [A publisher that has retired its state slows every new watch](a-retired-topic-slows-every-new-watch.md)
- [A LAN that comes back overtakes what waits unread from the other](a-returning-lan-overtakes-the-other.md)
- [A reused name is retired twice, once a bookmark has had to drop cursors](a-reused-name-is-retired-twice-after-a-full-bookmark.md)
- [A rewind retires a living topic, or puts a retired one behind](a-rewind-disturbs-a-retired-topic.md)
- [A short gap waits for a long rewind of other topics](a-rewind-freezes-other-topics.md)
- [A rewind of a feed's reused name is silent](a-rewind-of-a-feeds-reused-name-is-silent.md)
- [A rewind over ended runs of a feed names only one, or none](a-rewind-over-two-runs-names-only-one.md)
- [A rewind passes over a feed's closed run](a-rewind-passes-over-a-feeds-closed-run.md)
- [A rewind passes over the earlier train of a feed's name](a-rewind-passes-over-a-feeds-earlier-train.md)
- [A rewind puts off the open notice that an older subscription is owed](a-rewind-puts-off-an-older-open-notice.md)
- [A rewind puts earlier periods of an audit log in doubt](a-rewind-spoils-earlier-periods-of-an-audit-log.md)
- [A rewind's notice begins late if the feed's source skipped a number](a-rewinds-notice-begins-late-after-a-skipped-number.md)
- [A running process does not reach what a new one would](a-running-process-misses-what-a-new-one-reaches.md)
- [A member's second jump hides the first](a-second-jump-hides-the-first.md)
- [A second rewind into a closed life has the whole window named](a-second-rewind-names-the-whole-window.md)
- [After a cut, a key is live though another publisher has changed it](a-shared-key-is-live-though-changes-are-missing.md)
- [A queue that several publishers share reports success, and drops](a-shared-queue-reports-success-and-drops.md)
- [`replay` gives 0 for a rewind that `record` called short](a-short-rewind-replays-as-complete.md)
- [One sick publisher of other topics keeps every open watch from being fresh](a-sick-feed-greys-open-watches.md)
- [Ctrl-C makes a durable Python desk skip a message](a-signal-costs-a-durable-python-desk-a-message.md)
- [A silence that ends before a slow application reaches it is not told](a-silence-that-ends-unread-is-not-told.md)
- [On a lossy path, a desk that polls six times a second is now and then over a second behind](a-sleeping-desk-waits-for-lanes.md)
- [One slow desk keeps state from healthy ones](a-slow-desk-keeps-every-later-snapshot.md)
- [A slow durable desk gives a `Loss` for an epoch that it is about to read](a-slow-durable-desk-names-an-epoch-that-it-will-read.md)
- [A slow reader panics as its queue expires](a-slow-reader-panics-as-its-queue-expires.md)
- [A slow screen drew an old topic as live, and was told of a silence that had ended](a-slow-screen-reads-notices-that-are-out-of-date.md)
- [A slow screen's batch outlasts its events](a-slow-screens-batch-outlasts-its-events.md)
- [A slow watcher is handed very old changes, and stays complete with a dead publisher](a-slow-watcher-stays-complete.md)
- [A watcher is told that it lost changes, when it only lacks part of a snapshot](a-snapshot-is-reported-lost.md)
- [A spare LAN stops the healthy one, or makes a publisher overrun it](a-spare-lan-does-harm.md)
- [A stale topic is called current as its publisher closes](a-stale-topic-is-current-at-a-close.md)
- [An old value is live again after a standby dies while it is fetched](a-standby-dies-before-its-state-has-come.md)
- [A desk that started behind deep queues skipped a number with no notice](a-start-behind-deep-queues-skips-a-number.md)
- [Desks that start together call a live publisher silent](a-starting-crowd-hears-silence.md)
- [A desk without multicast takes a starved publisher for a queue, and loses messages](a-starved-publisher-passes-for-a-queue.md)
- [A stray replaces a namesake that has a refused topic of its own](a-stray-replaces-a-namesake-with-a-refused-topic.md)
- [A subscriber carries on after a panic](a-subscriber-carries-on-after-a-panic.md)
- [A subscription that is renewed within a batch misses its `Behind`](a-subscription-renewed-in-a-loop-misses-behind.md)
- [In Python, a forgotten publisher is not closed if its worker is terminated, or imports the library late](a-terminated-worker-closes-nothing.md)
- [A topic of a shared stream passes for current while its `TooOld` notice waits](a-topic-is-current-while-its-notice-waits.md)
- [A topic of state is taken for the retired one whose name or stream it has](a-topic-is-taken-for-a-retired-one.md)
- [A process on two LANs is known by its first address](a-two-lan-process-is-known-by-its-first-address.md)
- [A watch that begins while a closed publisher lingers waits for good, or counts a loss](a-watch-begun-after-a-close-waits-for-good-or-counts-a-loss.md)
- [A watch stays complete without a publisher that left before naming its topics](a-watch-ignores-a-nameless-life.md)
- [A watch is fresh between two topics of a name](a-watch-is-fresh-between-two-topics-of-a-name.md)
- [A watch is fresh without a publisher that it has not heard](a-watch-is-fresh-without-an-unheard-publisher.md)
- [A watch waits for good for a job whose later, complete run it has seen](a-watch-waits-for-a-replaced-life.md)
- [A watcher is told that all is fresh while its news waits](a-watcher-is-fresh-while-its-news-waits.md)
- [A watcher of many topics sticks at the edge of stale](a-watcher-sticks-at-the-edge-of-stale.md)
- [A watcher unpacks its whole backlog at once](a-watcher-unpacks-its-whole-backlog.md)
- [A message that nobody read costs a later rewind its messages](a-withdrawn-message-overtakes-a-rewind.md)
- [A new desk is alarmed for a life that died before it began](a-witness-crashes-before-it-says-when.md)
- [A witness that was cut off hides a crash](a-witness-that-was-cut-off-hides-a-crash.md)
- [One wrong reading of the wall clock deleted an archive, an audit log or a history](a-wrong-clock-deletes-what-is-stored.md)
- [One wrong number in a member's history hid the feed from new durable desks](a-wrong-number-in-a-history-moves-the-present.md)
- [Accepted messages are lost on the publisher's own host, and `close` succeeds](accepted-lost-and-ok.md)
- [Alarms missed processes that ran and were of no use, and paged for a spare](alarms-miss-applications-that-hang.md)
- [The alerts paged for a `pub` by hand, and missed a dead recorder](alerts-page-for-a-one-off-and-miss-a-dead-recorder.md)
- [An archive outgrows its size limit while the disk is busy](an-archive-outgrows-its-size-on-a-slow-disk.md)
- [`async for` over a Python watcher starves the loop's other tasks](an-async-watcher-starves-other-tasks.md)
- [An audit log was not one program's whole record](an-audit-log-is-not-one-programs-whole-record.md)
- [An edge-triggered watcher sleeps through its publisher's death](an-edge-triggered-watcher-sleeps-through-a-death.md)
- [A successor that publishes nothing and closes during a desk's pause leaves a dead publisher's topic behind](an-empty-successor-leaves-a-topic-behind.md)
- [An error quotes the bus key](an-error-quotes-the-key.md)
- [An expired gap waits another window for a hung member](an-expired-gap-waits-for-a-hung-member.md)
- [An idle `put` runs on where no desk can reach it](an-idle-put-is-cut-off-for-good.md)
- [An old epoch of a restored folder comes after a newer one](an-old-epoch-of-a-restored-folder-comes-late.md)
- [An old run's cut passes for complete once a new recorder has gone on in its folder](an-old-runs-cut-passes-for-complete.md)
- [After a cut, a lookup gives one publisher's old value as live](an-old-shared-value-is-live-after-a-cut.md)
- [An open watch is fresh beside a lapsed publisher with no topic](an-open-watch-is-fresh-beside-a-lapsed-publisher.md)
- [`replay --onto` from the middle of an archive made a disputed value live](an-opening-makes-a-disputed-value-live.md)
- [A rewind that gets no answer names messages from long before its start](an-unanswered-rewind-names-the-whole-window.md)
- [A dead publisher that `--expect` leaves out keeps the page grey](an-unexpected-publisher-greys-the-page.md)
- [Ending one watch put off `Stale` in another](an-unwatch-puts-off-stale.md)
- [Another origin's page can load the scripts of `--page` over a LAN](another-origin-loads-scripts-over-a-lan.md)
- [Another web site could restart the example screen's desk, by framing its page](another-site-can-frame-the-screen.md)
- [Another web site could press the example screen's buttons](another-site-can-press-the-screens-buttons.md)
- [What one desk was told of ended lives could hide a missed life from another](anothers-answer-hides-a-missed-life.md)
- [Without the key, another desk's old requests could cut off a desk with `peers`](anothers-requests-cut-off-a-desk.md)
- [A life that was taken for dead and still answers leaves a later subscription looking current](answers-but-stays-buried.md)
- [The audit never met a lingering publisher, and excused too much](audit-excused-too-much.md)
- [The audit called a starved run kept](audit-passed-starved-runs.md)
- [A life that comes back after its close passes for current on topics that the desk never heard of](back-after-its-close-passes-for-current.md)
- [A life that was taken for dead comes back, and its new topics pass for current for a moment](back-before-behind.md)
- [Others' backlogs and copies hold back a feed that fits its link](backlogs-and-copies-hold-back-a-feed.md)
- [Beacons join two buses that share a port](beacons-join-two-buses.md)
- [A desk that starts just after a crash is behind for a window](behind-for-a-life-that-died-before.md)
- [`Behind` states a lag of a quarter second after a long stall](behind-states-the-lag-at-which-it-was-queued.md)
- [`Behind` comes after the notice for a missed life, in the same batch](behind-waits-behind-a-missed-life.md)
- [Java and Python's loops fall behind with time to spare, if frames are long](bindings-end-every-batch-at-20-ms.md)
- [A life that starts just as a cut ends costs the one before its messages](born-as-a-cut-ends.md)
- [In Rust, `break` or `?` inside a batch drops the rest, loss notices included](break-drops-batch.md)
- [A life that was taken for dead, has closed and is heard again is never named to later subscriptions](buried-and-closed-is-never-named.md)
- [Desks whose cores are busy take seconds to get over a short pause](busy-desks-catch-up-slowly.md)
- [On real processes, a desk on a wide link can catch up far too slowly](catch-up-crawls-on-a-busy-machine.md)
- [Desks lose messages after a narrow uplink has become wide again](catch-up-lags-a-widened-uplink.md)
- [Desks take a second to be current after a publisher has been deaf](caution-outlasts-a-publishers-deafness.md)
- [A desk without multicast that lost packets by chance fell behind for good](chance-loss-stops-a-desks-copies.md)
- [A screen that seldom asks for changes stays seconds behind](changes-gives-a-part.md)
- [The checker panics at a paused desk that holds no topic](checker-overflows.md)
- [A clock that jumps ahead before a close hides earlier epochs](clock-that-jumps-ahead-hides-earlier-epochs.md)
- [A clean close took the window away after half a second](close-cut-the-window.md)
- [`close` succeeds though a desk was out of reach, and fails after cuts that lost nothing](close-misjudges-what-left.md)
- [On a busy host, a successor that opens just after `close` is taken for a twin](close-takes-effect-late.md)
- [A quiet publisher with very many topics closes cleanly, and desks get open notices](close-too-short-for-many-streams.md)
- [A publisher whose address had changed took ten seconds to close](close-waits-with-no-address.md)
- [The keys of a publisher that has closed stay live while it lingers](closed-keys-stay-live.md)
- [A closed life that is heard seconds late is announced after its successor, as its twin](closed-life-heard-late-is-a-twin.md)
- [A snapshot of a life that has closed holds up the next life](closed-snapshot-holds-up-successor.md)
- [A publisher that is replaced in a short cut, and closes before it ends, is ignored though it lingers](closed-within-a-cut-stays-buried.md)
- [Closing publishers took every port, and their successors could not be found](closing-publishers-take-every-port.md)
- [Commands at a hang-up, and input that was read as something else](commands-at-a-hang-up-and-doubtful-input.md)
- [`record`, `pub` and `put` drop what they have in hand, and give 0](commands-drop-what-they-have-in-hand.md)
- [Commands and alerts say less than they know](commands-say-less-than-they-know.md)
- [A new watch is complete, and empty, while a healthy publisher is still naming its topics](complete-while-names-come.md)
- [A watch is complete and fresh, and lacks a topic that its publisher has had for seconds](complete-without-a-topic.md)
- [One without the key can cut off a desk with `peers`, and what is sealed for it opens at another](copies-cut-off-a-desk-with-peers.md)
- [Unicast fallback resumes for a desk that is seconds behind, and overflows its rack's link](copies-resume-for-a-desk-that-is-far-behind.md)
- [A desk that hears nobody is never told of a routed publisher that crashes as it starts](crash-in-a-quiet-start.md)
- [Ctrl-C does not end Python's `sync_history`](ctrl-c-does-not-end-sync-history.md)
- [Ctrl-C made `sub --bookmark | pub` repeat messages](ctrl-c-makes-a-bookmarked-bridge-repeat-messages.md)
- [Ctrl-C made `sub --bookmark | pub` skip messages](ctrl-c-makes-a-bookmarked-bridge-skip-messages.md)
- [`Current` comes ahead of a rewind's notice, or of a successor's backlog](current-comes-ahead-of-what-it-covers.md)
- [A durable desk calls a topic current before it has had its first message](current-for-a-name-that-is-used-again.md)
- [A feed of members with over 2,700 names gets `Current` late](current-is-late-for-a-feed-of-many-names.md)
- [With thousands of topics late, `Behind` is early and `Current` seconds late](current-is-late-with-many-topics.md)
- [Topics pass for current while the network shuts out a new publisher](current-while-a-newborn-is-shut-out.md)
- [Dead epochs take a quarter of a desk's core](dead-epochs-cost-time.md)
- [A publisher that wakes from a pause turns every screen grey for 15 s](dead-host-greys-every-screen.md)
- [Dead lives kept topics out of `ls` and `top`, which did not say so](dead-lives-fill-an-observer.md)
- [After 512 crashes, a rewind into a job that has just closed gets nothing, untold](dead-lives-hide-one-that-lingers.md)
- [Stalled and dead pages keep their places, and a large state never becomes live](dead-pages-keep-their-places.md)
- [A dead publisher's last messages are never named, unless it is restarted](dead-tail-never-named.md)
- [Desks that can send but not receive slow down a healthy desk's catch-up](deaf-rack.md)
- [Python's `declare_state` succeeds on a topic that keeps no state](declare-state-on-a-plain-topic.md)
- [After its address changes, a desk misses every new publisher, and is called current](desk-address-changes.md)
- [A desk on the publishers' network makes far desks lose messages, in sparse mode](desk-on-the-publishers-network.md)
- [A desk that polls once for each frame of its screen catches up at a crawl, and loses messages](desk-that-polls-by-frames.md)
- [Desks fetched messages that were only waiting their turn](desks-fetch-what-max-rate-holds-back.md)
- [The cures for a publisher's link forgot the desks on its own host](desks-on-the-publishers-own-host.md)
- [A life that dies just as it comes back leaves its last messages unnamed](dies-just-as-it-is-back.md)
- [Differences between members go unseen](differences-between-members-go-unseen.md)
- [`doctor` blames a firewall for a listed peer whose publisher has crashed](doctor-blames-a-firewall-for-a-crash.md)
- [`doctor` fails a working desk with `peers`, on an interface with no multicast](doctor-fails-a-desk-with-peers.md)
- [`doctor` fails a sound desk on two LANs for a publisher on one](doctor-fails-for-a-publisher-on-one-lan.md)
- [`doctor` with very many `groups` holds up its host](doctor-joins-without-bound.md)
- [`doctor` passed a host on which no desk could start](doctor-passes-a-host-on-which-no-desk-can-start.md)
- [`doctor` finds nothing wrong on a path with an MTU under 1,280, nor with a publisher's smaller `max_datagram`](doctor-passes-a-tiny-mtu.md)
- [`doctor` and `ls` pass a desk that cannot reach one of its `peers`](doctor-passes-an-unreachable-peer.md)
- [`doctor` gives 0 at a desk with `peers` whose publishers speak another version](doctor-passes-another-version-at-peers.md)
- [`doctor` gave 0 behind another machine's firewall](doctor-passes-behind-another-machines-firewall.md)
- [`doctor` passed broken hosts, and blamed sound parts](doctor-passes-or-blames-wrongly.md)
- [`doctor --probe` passes a host whose key file is missing](doctors-probe-ignores-the-key.md)
- [After a long pause a desk crawls on an idle network, and loses messages](drift-in-a-pause-taken-for-a-queue.md)
- [A dropped topic is let go without a word for what a paused publisher had yet to send](dropped-topic-of-a-paused-publisher.md)
- [A dropped topic's last messages vanish with no notice](dropped-topic-vanishes.md)
- [Dropping many topics stalls those that are kept, until they expire](dropping-topics-stalls-the-rest.md)
- [A durable desk of many patterns reads a history more slowly than it is published](durable-desk-of-many-patterns-reads-slowly.md)
- [Desks on slow ports that want half of a small bus lose messages with no fault](each-publisher-fills-a-port.md)
- [A life that has closed is announced after its successor](earlier-life-announced-last.md)
- [A desk that polls until it gets nothing, once a frame, starves after a cut and loses messages](empty-batch-with-full-sockets.md)
- [A host that has no publisher any more was knocked at eight times a second, for good](endless-knocking.md)
- [A publisher that comes back to a crowded desk is delivered twice](epoch-told-twice.md)
- [`pub` and `put` told of an error ten seconds late, and `replay --onto` not at all](errors-told-after-the-close.md)
- [Desks without multicast that must fetch lose most of their messages on a busy host](fetching-desks-starve-on-busy-cores.md)
- [When twenty routed publishers start together, desks on slow ports lose messages](few-first-lanes-overfill-slow-ports.md)
- [Where packets are few, a path's own delay passes for a queue](few-packets-make-a-false-queue.md)
- [A watcher gives old changes on a stream that is not called stale](filled-batches-hide-old-changes.md)
- [Behind a deep queue, a desk's backlog costs its healthy neighbours messages](fillers-fill-a-link.md)
- [A life whose first heartbeat alone has come is given up at once](first-heartbeat-has-no-time.md)
- [A subscription's first messages are named though they arrived, or come though they are older than it](first-notice-names-what-arrived.md)
- [A busy publisher that runs in fits after a long pause never gets through its backlog](fits-after-a-long-pause.md)
- [A publisher that runs in fits after a long pause sends its backlog faster than desks can take it](fits-hurry-a-backlog.md)
- [A publisher that runs in fits overflows a link that could have carried it](fits-overflow-a-narrow-link.md)
- [Forged heartbeats made every desk flood a bystander, and grow without bound](forged-heartbeats-flood-a-bystander.md)
- [`forget` does nothing for a publisher that has only just closed](forget-just-after-a-close.md)
- [A desk that its switch has forgotten stays without multicast, if a paused desk shares its host](forgotten-beside-a-paused-desk.md)
- [A switch that forgot only the control group still made a sparse publisher silent](forgotten-control-group-and-a-sparse-feed.md)
- [A switch that forgets only the control group makes a healthy publisher silent](forgotten-control-group-called-silent.md)
- [Two forgotten topics of one name end in the wrong order](forgotten-namesakes-end-out-of-order.md)
- [Forgotten topics count against the limit](forgotten-topics-count-against-the-limit.md)
- [Four faults of the rewritten merge](four-faults-of-the-rewritten-merge.md)
- [After a cut, a watch is complete and fresh without a publisher that began in it](fresh-just-after-a-cut.md)
- [A watch is complete and fresh without a live publisher that does not answer](fresh-without-a-publisher.md)
- [A subscription just after its publisher's machine was frozen skips its first messages](frozen-publisher-joined-late.md)
- [`get` prints a part of the state, and gives 0, when one publisher's multicast does not reach the host](get-lacks-a-publisher-that-others-hear.md)
- [`get --peers` prints a part of the state, and gives 0, after an ordinary restart](get-misses-a-peer-on-its-second-port.md)
- [`get --peers` prints a part of the state, and gives 0, if an ARP request is lost or many peers are down](get-misses-a-peer-whose-knocks-never-left.md)
- [`get --expect` gives 0 for a topic that nobody keeps](get-passes-a-topic-that-nobody-keeps.md)
- [A topic that is behind when its subscription changes stays grey for good](grey-after-a-change-of-subscription.md)
- [`put --follow` deletes a key if its feed dies in mid-line](half-a-line-deletes-a-key.md)
- [A publisher that is heard but cannot be asked is passed over without a word](heard-and-never-admitted.md)
- [Desks that hear multicast again stay within the unicast budget, and lose messages](held-to-the-unicast-budget.md)
- [A desk keeps messages of a dropped topic for good if their publisher dies](hold-keeps-a-dropped-topic.md)
- [In Java, each call from another thread waits for a quiet poller](java-calls-wait-for-a-quiet-poller.md)
- [In Java, a loop over a busy map's changes cannot be interrupted](java-changes-ignores-an-interrupt.md)
- [Java keys with half a surrogate pair overwrite each other](java-keys-with-half-a-pair.md)
- [Java's collector closes a publisher that is in use](javas-collector-closes-a-publisher-in-use.md)
- [A desk whose path has tens of milliseconds of jitter mends its losses more slowly than they come](jitter-passes-for-a-queue.md)
- [On a path that jitters, a desk never catches up](jitter-stops-a-catch-up.md)
- [Of two jobs of one name that barely overlap, the second is named and not delivered](jobs-that-barely-overlap.md)
- [`pub --input jsonl` ended at a topic of over 64 bytes](json-input-refuses-long-topics.md)
- [A desk whose host booted after a publisher's lives began puts them in random order](just-booted-desk-shuffles-lives.md)
- [A killed twin keeps its topics behind for hours](killed-twin.md)
- [The lab excused healthy desks' losses just where the bus failed, and their freezes everywhere](lab-excused-full-links.md)
- [The lab passed losses and silent gaps at a desk that has a fault](lab-excuses-impaired-desks.md)
- [The lab would have passed a late start, a false `Silent` or a missed life](lab-left-promises-unjudged.md)
- [The lab passed a run in which nothing arrived](lab-passed-empty-runs.md)
- [The lanes' copies of packets take a publisher far past `window_bytes`](lanes-copies-pass-window-bytes.md)
- [Lanes that only just keep up leave next to nothing for fetches](lanes-that-keep-up-starve-fetches.md)
- [Large messages that follow many small ones are fetched too slowly, and expire](large-messages-after-small-ones.md)
- [A hello that comes late stops a desk's copies](late-hello-stops-copies.md)
- [A dropped topic whose name comes late is never named](late-name-of-a-dropped-topic.md)
- [With a long window, later desks wait for a large state](later-desks-wait-for-old-snapshots.md)
- [A `--set` before the subcommand is dropped if another follows it, and the key with it](leading-settings-are-dropped.md)
- [Desks that catch up behind a link with little room fill it between them, and their neighbours lose messages](leases-fill-a-link-between-them.md)
- [A desk that could have caught up leaves the lanes, and loses messages](leaving-the-lanes-too-soon.md)
- [A life that is found after its successor is never told, and holds up the next](life-found-after-its-successor.md)
- [After a cut of over a minute, a rewind says nothing of a closed life that lingers](lingering-life-forgotten-in-a-long-cut.md)
- [Multicast fails during quick restarts, and whole lives are lost though they linger](lives-are-found-out-of-turn-without-multicast.md)
- [A running watcher is never given the state of a publisher that loads, completes and closes](load-complete-close.md)
- [A log that cannot be written kills a publisher's thread, and `publish` goes on saying yes](log-kills-publisher.md)
- [Long blocks overflow a small hold, and a desk with no fault loses messages](long-blocks-overflow-a-small-hold.md)
- [A desk that rewinds over a long and lossy path called a healthy publisher silent](long-lossy-path-called-silent.md)
- [Look-ups accept malformed patterns, and `get` with a wildcard gives another topic's value](look-ups-accept-bad-patterns.md)
- [A live desk is handed what is published on `lo`](loopback-reaches-live-desk.md)
- [`DeskNetworkLoss` stays quiet at 10% loss on a light feed](loss-alarm-misses-a-light-feed.md)
- [A desk whose heartbeats were lost takes itself for frozen, and delivers messages from before a subscription](lost-heartbeats-taken-for-a-freeze.md)
- [Where catch-up has a lower class, a crowd on nearly full ports loses messages](lower-class-starves.md)
- [`ls` lists 8,769 of 20,000 topics, and gives 0](ls-lists-a-part-of-the-topics.md)
- [2 MB of datagrams took 614 MiB at a desk, and it stayed taken](made-up-lanes-fill-a-desk.md)
- [Made-up topics could take gigabytes from `ls` and `top`](made-up-topics-fill-an-observer.md)
- [With many `peers`, a desk that polls seldom finds a publisher too late](many-peers-and-rare-polls.md)
- [With many `peers`, a new desk that rewinds over a restart loses the earlier life](many-peers-hide-an-elder.md)
- [`max_age` delivers a member's backlog](max-age-delivers-a-members-backlog.md)
- [`max_age` holds for the wrong messages, and counts them wrongly](max-age-is-todays.md)
- [`max_age` takes a patient topic's messages](max-age-takes-a-patient-topics-messages.md)
- [Members that succeed a plain publisher do not remove its topics](members-keep-a-plain-publishers-topic.md)
- [Members never end the `Behind` of a plain publisher of their feed's name](members-never-end-a-plain-publishers-behind.md)
- [A member whose first messages differ waits for the other's next sign of life](members-that-differ-at-first-wait-for-a-sign-of-life.md)
- [Members that have never been level are never found to disagree](members-that-were-never-level-never-disagree.md)
- [Memory limits that others share, or that throttle](memory-limits-that-others-share.md)
- [Messages come after `unsubscribe` if a notice waits behind them](messages-come-after-unsubscribe-behind-a-notice.md)
- [Messages come again from a publisher that was given up, before its unknown topics are called behind](messages-return-before-the-warning.md)
- [Messages that were sent late are skipped, given up, or hold up a successor](messages-that-were-sent-late.md)
- [A desk with `peers` was told that there was no publisher, when that had missed a rotation of the key](missed-rotation-taken-for-no-publisher.md)
- [A dead publisher that a desk never admitted greyed its screen for longer than the window](named-host-greys-past-the-window.md)
- [A page of names, or a message, that comes before an earlier name is dropped](names-that-come-out-of-order.md)
- [A path that is only a few bytes too narrow freezes a stream for three seconds](nearly-wide-enough-path.md)
- [A desk whose multicast has failed misses a new publisher, and is called current](new-publisher-without-multicast.md)
- [After 900 crashes a desk never finds a publisher again](nine-hundred-crashes.md)
- [In Python, a poll after a caught Ctrl-C hands over an old batch with no warning](old-batch-after-an-interrupt.md)
- [A Python loop gets a whole old batch before `Behind`, after waiting for the interpreter's lock](old-batch-after-the-interpreters-lock.md)
- [A bookmark that 51845137 saved in a backlog gives up an epoch](old-bookmark-in-a-backlog-gives-up-an-epoch.md)
- [After `unwatch` and `watch`, an old change is called live](old-change-after-a-new-watch.md)
- [A watcher that turns slow is handed old changes before `Stale`](old-changes-before-stale.md)
- [A desk that is behind its socket neither fetches nor names a new publisher's first messages](old-heartbeats-told-nothing.md)
- [A stream that started without its publisher's word skipped numbers between its notices](old-holes-skip-numbers.md)
- [Python and Java hand over old messages before `Behind`](old-messages-before-behind.md)
- [Without the key, a desk's own old requests could cut it off from a publisher that had restarted](old-requests-cut-off-a-desk.md)
- [Old segments held a recorder up, and a run of zeros aborted a replay](old-segments-and-long-lines-stop-the-tools.md)
- [One desk that asked for everything, again and again, drew 2 Gbit/s](one-desk-draws-two-gigabits.md)
- [One entry in `peers` hides another publisher's restart](one-entry-in-peers-hides-a-restart.md)
- [A full link that only some feeds cross passes for jitter, and catch-up keeps it full](one-feeds-full-link-passes-for-jitter.md)
- [One host with many desks could slow every other](one-host-outvotes-the-rest.md)
- [One host's waiting requests shut out other callers](one-hosts-polls-shut-out-other-callers.md)
- [One lost heartbeat puts a new routed publisher's topics behind](one-lost-slow-beat.md)
- [A screen that draws after each batch gets one message for each frame, for ever](one-message-for-each-frame.md)
- [One name in `peers` that cannot be looked up keeps a desk from the others](one-name-holds-up-all-peers.md)
- [A catalog that named one topic of state twice panicked every watcher](one-name-twice-panics-a-watcher.md)
- [A screen that draws after each batch gets one notice for each frame](one-notice-for-each-frame.md)
- [An entry in `peers` with one port misses a restart on another](one-port-in-peers-misses-a-restart.md)
- [One healthy program hid a silent one of the same desk](one-program-hides-a-silent-one-of-its-desk.md)
- [One slow application keeps a whole rack from catching up](one-slow-desk-holds-every-backlog.md)
- [One slow desk slowed a crowd that was catching up](one-slow-member-slows-a-crowd.md)
- [One desk behind a tunnel had long packets split for everybody](one-tunnel-splits-everybodys-packets.md)
- [With only the heartbeats lost, one lost packet stops a stream for ever](only-heartbeats-lost.md)
- [Desks without multicast lost messages that the budget had room for](over-the-unicast-budget.md)
- [A desk whose socket always overflows is told very late that a publisher has died](overflow-delays-an-open-notice.md)
- [A desk whose own socket overflows calls a healthy publisher silent](overflow-taken-for-silence.md)
- [A watcher that once polled seldom is later handed old changes with no `Stale`](overhead-is-never-forgotten.md)
- [After a publisher's long cut, `Overtaken` names messages that no rewind reached](overtaken-after-a-long-cut.md)
- [The notice for a rewind can name messages that were delivered](overtaken-names-too-much.md)
- [With a key, unicast that was overtaken was dropped as a replay](overtaken-unicast-taken-for-a-replay.md)
- [Each try of quicker lanes freezes the desks behind a narrow link](parting-lanes-overflows-a-link.md)
- [A pattern that is dropped during a pause misses a dead publisher's new topic](pattern-dropped-during-a-pause.md)
- [A desk with `peers` is never complete while the first LAN is down](peers-incomplete-while-the-first-lan-is-down.md)
- [A desk without multicast is not told of a publisher in another wire format](peers-miss-another-format.md)
- [A watcher that draws gets one change a frame, if its pattern also matches a busy plain topic](plain-messages-starve-a-watcher.md)
- [Another user could take a publisher's port while its socket was renewed](port-open-while-renewed.md)
- [A printed replay can end on a key's old value](printed-replay-steps-back.md)
- [`doctor --probe` tests ports that the bus does not use](probe-tests-the-wrong-ports.md)
- [`pub` gives 0 when its link could not carry its messages within the window](pub-ends-well-on-a-narrow-link.md)
- [`pub` ignored `history_dir` without `--name`](pub-ignores-history-dir.md)
- [`pub --rate` bursts after its input was idle](pub-rate-banks-idle-time.md)
- [`pub` exits with 0 under the wrong key](pub-succeeds-under-the-wrong-key.md)
- [`pub` gives 0 when a firewall refuses every datagram](pub-with-every-send-refused.md)
- [After its address changes, a publisher accepts messages that it never sends](publisher-address-changes.md)
- [A desk misses a publisher that the network shuts out, and is called current](publisher-shut-out.md)
- [A publisher on a crowded core serves its desks at a fraction of their leases](publisher-that-runs-in-fits.md)
- [Publishers abort under a limit on memory, where `publish` should fail](publishers-overrun-a-memory-limit.md)
- [A restart of `lineside put` is told as a conflict of names, or fails for want of a port](put-closes-late.md)
- [In Python 3.11, a finalizer that uses a watcher hangs the program](python-finalizer-deadlock.md)
- [Python hangs at exit, and other threads wait behind a poll](python-holds-its-handle-while-it-waits.md)
- [Python loses a program's last messages as it ends](python-loses-the-last-messages-at-exit.md)
- [A Python watcher with two readers loses updates when they turn slow](python-second-reader-loses-updates.md)
- [In Python, an exception from a signal's handler loses messages, with no notice](python-signal-loses-events.md)
- [In Python, a publisher in a `multiprocessing` worker is not closed at exit](python-worker-exit.md)
- [Queued events lean on tables that move on](queued-events-lean-on-tables-that-move-on.md)
- [Quick lives of one name come out of order](quick-lives-come-out-of-order.md)
- [A desk that was already fetching got a burst at a twentieth of its speed](ration-slows-a-burst.md)
- [Readers aborted a publisher, or gave up a history that was only slow](readers-cost-a-publisher-without-bound.md)
- [Threads that read a `LiveMap` without pause keep it from its feed](readers-starve-a-live-map.md)
- [A desk that reads in bouts never finds out that a publisher has died](reading-in-bouts-hides-a-death.md)
- [A receipt confirms a desk that refused half of the messages](receipt-confirms-a-desk-that-refused-messages.md)
- [A receipt confirms a desk that dropped a topic with a loss](receipt-confirms-a-desk-that-unsubscribed-with-a-loss.md)
- [A receipt omits a desk that follows no topic at the moment](receipt-omits-desks-between-topics.md)
- [On a large bus, a receipt omits desks that close before their first report](receipt-omits-desks-that-close-before-reporting.md)
- [A recording lacks the first changes of each life of a publisher, and ends well](record-drops-a-lifes-first-changes.md)
- [A recording lacks the changes of an elder twin, and ends well](record-drops-a-twins-changes.md)
- [A recording lacks the changes that were made while it fetched the state](record-drops-an-older-lifes-changes.md)
- [`record` gives 0 when it heard nobody, or was full before it had the state](record-ends-well-with-nothing.md)
- [`record` lacks thousands of changes, and gives 0, once some publisher of state has closed](record-forgets-its-lag-after-a-close.md)
- [`sub` and `record` give 0 beside a publisher under another key](record-gives-0-beside-another-key.md)
- [`sub`, `watch` and `record` give 0 though a peer's name was never found](record-gives-0-without-a-peer.md)
- [`record` ends well with none of the state, if plain messages fill the file first](record-is-full-before-its-state.md)
- [`record` gives 0 without a whole topic, if its publisher closes while the recorder is stopping](record-lacks-a-topic-of-a-closed-life.md)
- [`record` stops before a feed's last changes, and gives 0](record-stops-before-a-feeds-last-changes.md)
- [`record` gave 0, and called its file whole, without the state that it was still fetching](record-stops-without-its-state.md)
- [Without the key, a few recorded heartbeats a second kept new watches from ever being complete](recorded-heartbeats-hold-up-watches.md)
- [With a key, a recording greyed every screen for a window after it had stopped](recorded-host-greys-screens.md)
- [Without the key, recordings made a publisher seal answers that a desk could not open](recordings-spoil-a-publishers-answers.md)
- [A refused topic stays behind for good, or its notice names delivered messages](refused-topics-that-end.md)
- [A replay makes a part of a load complete if that life dropped a topic](replay-completes-a-part-at-a-removal.md)
- [A replay makes a third of a load complete](replay-completes-a-part-of-a-load.md)
- [A replay deletes the keys of a publisher that never finished loading](replay-completes-an-unfinished-load.md)
- [A replay crashes publishers that never crashed](replay-crashes-a-publisher-that-came-back.md)
- [`replay --onto` drops doubts about unknown topics](replay-drops-doubts-about-unknown-topics.md)
- [A replay from the middle of a life's load stays stale for good](replay-from-a-load-stays-behind.md)
- [`replay --from --onto` ends the twin that desks follow](replay-from-ends-a-twin.md)
- [`replay --from` shows a stale topic as live](replay-from-forgets-notices.md)
- [A replay from some moment is `Synced` before it has loaded the state](replay-from-is-synced-before-its-state.md)
- [`replay --onto --from` makes a standby's older value live](replay-from-makes-a-standbys-older-value-live.md)
- [A replay from after a death shows the dead publisher's state as live at first](replay-from-shows-dead-state-as-live.md)
- [`replay` gave 0 for a run whose last segments were gone](replay-gives-0-without-a-runs-last-segments.md)
- [`replay --onto` turns a gap into none, and a crash into a clean close](replay-hides-gaps.md)
- [A failover to a standby replays with the standby stale for good](replay-keeps-a-standby-stale.md)
- [A replay keeps a publisher stale for good, if it came back after a standby had taken its name](replay-keeps-a-twin-stale.md)
- [After a failover and back, a replay serves the old state as live](replay-keeps-the-state-from-before-a-failover.md)
- [A replay turns restarts into twins if the recorder was paused](replay-of-a-paused-recorder-has-twins.md)
- [`replay --onto` showed a key as live that the recorder knew to be deleted](replay-onto-lacks-a-delete-from-a-snapshot.md)
- [`replay --onto` left out some open notices](replay-onto-leaves-out-open-notices.md)
- [A desk with `peers` gets only 15 feeds of a replay](replay-outruns-the-ports.md)
- [`replay --onto` plays a change from after `--until`](replay-plays-a-change-from-after-until.md)
- [A fast replay of short jobs runs out of descriptors](replay-runs-out-of-descriptors.md)
- [A replay shows late messages as live if they are their topic's first](replay-shows-a-late-first-message-as-live.md)
- [A replay shows a dead publisher's state as live](replay-shows-dead-state-as-live.md)
- [A replay shows changes that were recorded as stale as live](replay-shows-late-changes-as-live.md)
- [A standby that shares a plain topic with a dead publisher replays as stale for good](replay-stalls-a-standby-with-a-plain-topic.md)
- [A replay onto a bus gives `NameConflict` where the recording has only a restart](replay-turns-a-restart-into-twins.md)
- [A replay of many publishers freezes for a window at one restart](replay-waits-for-a-port.md)
- [A clean restart after a burst is called a conflict, and the old life's messages come after the new one's](restart-after-a-burst-mixes-epochs.md)
- [A retired topic gets an open `Loss`, or is `Behind` again](retired-topic-gets-an-open-loss-or-behind.md)
- [Retired topics push a loss off the web page](retirements-push-a-loss-off-the-page.md)
- [A reused name's loss comes before the old topic's `Retired`](reused-names-loss-comes-before-retired.md)
- [A rewind passes over a publisher that has just closed, without a word](rewind-after-closed.md)
- [A rewind is cancelled in silence if its topic is dropped at once](rewind-cancelled-by-a-quick-drop.md)
- [A rewind that expires while its publisher is sought is never named](rewind-expires-unnamed.md)
- [A rewind into a life that has closed is told of losses that it never asked for](rewind-into-a-closed-life-names-too-much.md)
- [A rewind into a cleanly closed life gives a late desk open notices](rewind-into-a-life-passed-over.md)
- [A rewind misses a crash in silence once its witness has gone](rewind-misses-a-crash-whose-witness-has-gone.md)
- [A rewind silently skips messages that its stream has passed](rewind-skips-what-was-passed.md)
- [`keygen --rotate` drops the key file's access list, so running desks are cut off](rotation-drops-the-access-list.md)
- [A scope is ignored at a desk that once subscribed inside it](scope-ignored-after-a-look-inside.md)
- [Forged heartbeats aim the desks' search for publishers at a bystander](search-aimed-at-a-bystander.md)
- [A rewind on a stream that is followed already gives old messages with no `Behind`](second-rewind-passes-for-current.md)
- [A second topic of a stream delivers messages that nobody asked for](second-topic-brings-history.md)
- [An application that reads less than once a second never finds a publisher](seldom-polled.md)
- [`serve` hangs on a command that leaves a job running, and accepts one that does not exist](serve-waits-for-a-pipe-and-not-its-command.md)
- [Sick desks in another rack stop a crowd from catching up](sick-desks-starve-a-backlog-elsewhere.md)
- [A slow application gets `Silent` after the publisher is back](silent-comes-after-the-publisher-is-back.md)
- [A desk that is finding a tunnel calls a healthy publisher silent](silent-while-a-tunnel-is-found.md)
- [Desks whose ports drop long packets flood their rack's link with size probes](size-probes-flood-a-link.md)
- [An application that was slow is told late that a publisher has died](slow-application-delays-an-open-notice.md)
- [A desk that is behind its socket ignores every heartbeat](slow-desk-ignores-heartbeats.md)
- [A desk that cannot fetch all its snapshots in one window never gets any](slow-desk-never-in-step.md)
- [A slow desk can be given messages from a little before its rewind](slow-desk-starts-a-little-early.md)
- [A key file that is slow to open stops the publisher, and healthy desks lose messages](slow-key-file-stops-the-publisher.md)
- [A watcher that is slow over notices goes stale and fresh for good after one pause](slow-notices-keep-a-desk-flapping.md)
- [Desks on slow ports keep a healthy one behind for 20 s after routed publishers start](slow-ports-prolong-a-routed-start.md)
- [A desk without multicast loses messages in a cut well short of the window](slow-return-after-a-cut.md)
- [A watcher that was slow over one feed never got the state of another](slow-watcher-never-gets-a-new-feed.md)
- [A small hold loses large messages](small-hold-loses-large-messages.md)
- [With a long window, a desk waits many seconds for a topic of two keys](small-topic-rests-with-the-large.md)
- [A snapshot was fetched at a crawl over a wide path whose delay swings](snapshot-crawls-where-delay-swings.md)
- [With a short window or a very large state, no snapshot is ever offered](snapshot-expires-unoffered.md)
- [Some shared outages still draw many NAKs](some-shared-outages-still-draw-many-naks.md)
- [`Stale` overtakes `Removed` and `Synced`, so an old value is drawn as live](stale-overtakes-removed.md)
- [`stat` shows a killed publisher as stalled while a forked worker lives](stat-shows-a-killed-parent.md)
- [A new watch calls a snapshot live that is older than the watch](state-older-than-its-watch.md)
- [`sub` and `record` give 0 without a life that crashed within their cut](stopped-just-after-a-cut.md)
- [`record` and `sub` give 0 when they stop with a gap that they know of](stopping-with-a-gap.md)
- [With `peers`, `sub` and `record` end well without the first messages of a new publisher](stopping-with-peers-misses-a-new-publisher.md)
- [Late copies from a dead publisher hide its successor](stragglers-hide-a-restart.md)
- [`sub` stops early, and gives 0, when the reader of its standard error goes](sub-stops-with-its-log.md)
- [`sub` gives 0 without a message from before Ctrl-C, if that is the first on its topic](sub-stops-without-a-first-message.md)
- [`sub` gives 0 without the messages of a publisher whose multicast misses the host](sub-stops-without-a-shut-out-publisher.md)
- [`sub --count` gives 1 for a cut](sub-with-a-count-gives-1-for-a-cut.md)
- [Subscribers that share a thread keep each other waiting for good](subscribers-keep-each-other-waiting.md)
- [A desk that keeps subscribing is kept from a restarted publisher for seconds](subscribing-holds-up-a-successor.md)
- [A desk without multicast could still miss the successor of a publisher that closed](successor-missed-as-multicast-fails.md)
- [A desk whose multicast has failed never finds the successor of a publisher that closed](successor-of-a-closed-publisher-without-multicast.md)
- [If multicast fails just after a close, a successor on another host is never found](successor-on-another-host-is-never-found.md)
- [A life that is found late is only named, though nothing had been told of its successor](successor-overtakes-a-waiting-elder.md)
- [Successors that waited behind a closed publisher's backlog were called silent, or kept a new watcher waiting](successors-wait-behind-a-closed-backlog.md)
- [A suspended `sub` that is ended gives 0 without the messages that wait for it](suspended-sub-ends-well.md)
- [A topic that is taken up again during a long cut loses messages with no notice of its own](taken-up-again-with-no-notice.md)
- [A history could not be read over paths that live messages could use](tcp-lacks-the-care-that-datagrams-have.md)
- [Seven tests fail now and then](tests-that-failed-now-and-then.md)
- [The example board shows a retired signal as live](the-board-shows-a-retired-signal.md)
- [The dissector can crash tshark](the-dissector-crashes-tshark.md)
- [The dissector failed on every other start of Wireshark](the-dissector-fails-on-every-other-start.md)
- [The host is not as the library assumed](the-host-is-not-as-the-library-assumed.md)
- [The largest `held_bytes` panics a desk](the-largest-held-bytes-panics.md)
- [A life that a desk has only heard of is never named if its witnesses die too](the-last-witness-dies.md)
- [The NATS bridge went deaf while desks stayed `Current`](the-nats-bridge-goes-deaf.md)
- [The page shows an old value as live, or a live one as grey, for good](the-page-keeps-an-old-verdict-on-a-key.md)
- [The page stays grey for good after the server hangs, or as clocks drift](the-page-stays-grey-after-a-hang.md)
- [The page stays live after a feed of messages has stopped](the-page-stays-live-without-its-message-feed.md)
- [The released wheel crashes at exit while a daemon thread waits](the-released-wheel-crashes-at-exit.md)
- [The documents said that the wall clock is never read, and it is](the-wall-clock-is-read.md)
- [Many thin streams overflow ports that their messages would only half fill](thin-streams-overflow-half-full-ports.md)
- [Feeds that tick together leave healthy desks behind for good](ticking-feeds-fall-behind-for-good.md)
- [Under `timeout`, `pub` dies without closing and `record` loses its tail](timeout-kills-a-command.md)
- [`top` and the alerts missed some troubles of a desk](top-and-alerts-miss-three-troubles.md)
- [`top` shows a desk without multicast as ever further behind](top-calls-a-detoured-desk-behind.md)
- [`top` calls a renumbered desk silent](top-calls-a-renumbered-desk-silent.md)
- [`top` says "43 detoured" of 100, and `ls` counts a paused desk as none](top-counts-only-the-worst-desks.md)
- [`top` shows a dead desk as well for good, and a restart as twins](top-keeps-old-answers.md)
- [`top` shows every desk as well while a hung publisher has them all behind](top-misses-a-hung-publisher.md)
- [`top` calls a desk that loses 15% sound, if most publishers are quiet](top-takes-guesses-for-loss.md)
- [A topic that is declared during a cut passes for current, and can be lost with no notice](topic-declared-unheard.md)
- [A desk behind a tunnel whose backlog is expiring never finds the tunnel, and loses the rest](tunnel-and-a-short-window.md)
- [Desks behind a tunnel lose messages while they wait for answers to their probes](tunnel-before-many-desks.md)
- [A tunnel is found seconds late, or never, if the path also loses packets](tunnel-found-late.md)
- [A twin, even a dead one, deletes keys and leaves the watch complete](twin-deletes-keys.md)
- [Two hosts that have gone keep the whole bus slow for an hour](two-hosts-slow-the-bus-for-an-hour.md)
- [After quick restarts, a desk that seldom polls falls a window behind](two-polls-for-each-closed-life.md)
- [A topic that is dropped and taken up again while a desk is behind brings the time between too](two-subscriptions-are-joined.md)
- [Two publishers that wake from a pause in turn can make every screen grey for a window](two-waking-publishers-grey-every-screen.md)
- [An application whose frames are uneven gets a message or two for each, and loses the rest](uneven-frames-get-one-message.md)
- [An unheard epoch of other topics gives a `Loss` at every start](unheard-epoch-of-other-topics-gives-a-loss.md)
- [A loss notice for `>` is not counted, so no alarm fires](unnamed-losses-are-not-counted.md)
- [A settings file that cannot be reached turned encryption off](unreachable-settings-turn-the-key-off.md)
- [An unrelated feed's new run gives a `Loss`](unrelated-feeds-new-run-gives-a-loss.md)
- [One desk's tunnel can have everybody's long packets split for good](unsteady-tunnel-splits-for-all.md)
- [A successor with no wanted topic costs the life before it its messages](untold-successor-takes-the-turn.md)
- [`wait_until_complete` waits for ever if another thread ends the watch](wait-for-an-ended-watch.md)
- [`watch` and `ls` gave 0 with something left out](watch-and-ls-give-0-with-something-left-out.md)
- [`watch` blames the publisher when the desk's own cable is pulled](watch-blames-the-publisher-for-its-own-cut.md)
- [`watch` gives 0 after whole topics or epochs are lost](watch-gives-0-after-whole-topics-or-epochs-are-lost.md)
- [`watch` gives 0 when it is stopped while behind](watch-gives-0-when-stopped-while-behind.md)
- [`watch` guesses what a life's first state hides](watch-guesses-what-a-first-state-hides.md)
- [`watch --latest` kept a slow reader 11 s behind](watch-latest-keeps-a-slow-reader-behind.md)
- [A watcher of many topics that draws ten frames a second goes `Stale` and `Fresh` for ever](watcher-judges-before-it-reads.md)
- [A watcher of a light feed still gets one change for each frame](watcher-of-a-light-feed-gets-one-a-frame.md)
- [Desks with `peers` and the wrong key that start together take the bus for empty](wrong-key-desks-start-together.md)
- [With the wrong key, a watch calls itself complete, empty and fresh](wrong-key-passes-for-an-empty-bus.md)
- [A desk with `peers` and the wrong key is told that there is no publisher](wrong-key-with-peers.md)
