//! The audit can fail: the records of a faultless bus are accepted, and each rule catches a change to them.

use std::convert::Infallible;

use lineside::Loss;
use lineside_audit::judge::{Rule, Verdict, judge};
use lineside_audit::record::{
    Bottleneck, Fact, Fault, Harm, Life, Line, MS, Micros, News, Run, SECOND, Scene, Source, Step, WINDOW,
};

const OLD: Source = Source { publisher: "signals", epoch: 11 };
const NEW: Source = Source { publisher: "signals", epoch: 22 };
const TOPIC: &str = "signal.north";
const BEHIND: Fact = Fact::Behind { topic: TOPIC };
const CURRENT: Fact = Fact::Current { topic: TOPIC };
const DEAF: Fact = Fact::Deaf { is_other_key: false };
const SUBSCRIBED: Micros = 1_050 * MS;
const CUT: (Micros, Micros) = (15_050 * MS, 28_050 * MS);
const BLINK: (Micros, Micros) = (3_050 * MS, 4_050 * MS);
const DETOUR: (Micros, Micros) = (3 * SECOND, 8 * SECOND);
const KEY: &str = "N17";
const CRASH: Micros = 45_050 * MS;
const RESTART: Micros = 46 * SECOND;
const CLOSE: Micros = 50_050 * MS;
const END: Micros = 64_500 * MS;

/// A feed publishes ten messages a second, crashes, restarts and closes. A desk is cut off for 13 s on the way.
struct Records {
    run: Run,
    old: Vec<Line<'static>>,
    new: Vec<Line<'static>>,
    desk: Vec<Line<'static>>,
    neighbour: Vec<Line<'static>>,
}

fn line(at: Micros, fact: Fact<'static>) -> Line<'static> {
    Line { at, fact }
}

fn message(source: Source<'static>, seq: u64) -> Fact<'static> {
    Fact::Message { source, stream: TOPIC, topic: TOPIC, seq, digest: source.epoch * 1_000 + seq, age: None }
}

fn update(source: Source<'static>, step: Step<'static>) -> Fact<'static> {
    Fact::Updated { source, topic: TOPIC, step }
}

fn put(source: Source<'static>, value_of: u64, seq: Option<u64>) -> Fact<'static> {
    update(source, Step::Change { key: KEY, digest: source.epoch * 1_000 + value_of, seq })
}

fn looked_up(since: Micros, value_of: u64) -> Fact<'static> {
    Fact::LookedUp { since, topic: TOPIC, sum: OLD.epoch * 1_000 + value_of }
}

fn loss(first: u64, last: Option<u64>) -> Fact<'static> {
    Fact::Loss { source: OLD, stream: TOPIC, first, last, is_expired: last.is_some() }
}

fn unnamed(source: Source<'static>) -> Fact<'static> {
    Fact::Loss { source, stream: Loss::UNNAMED, first: 1, last: None, is_expired: false }
}

/// For a desk that hears nothing from then on, and is current again at `until`.
fn warnings(from: Micros, until: Micros) -> [Line<'static>; 4] {
    [line(from + 250 * MS, BEHIND), line(from + 500 * MS, DEAF), line(until, Fact::Hearing), line(until, CURRENT)]
}

fn declaration(at: Micros, topic: &'static str) -> Line<'static> {
    line(at, Fact::Declared { stream: topic, topic })
}

fn time_of(seq: u64) -> Micros {
    seq as Micros * 100 * MS
}

fn feed(source: Source<'static>, opened: Micros, messages: u64) -> Vec<Line<'static>> {
    let mut lines =
        vec![line(opened, Fact::Opened(source)), line(opened, Fact::Declared { stream: TOPIC, topic: TOPIC })];
    for seq in 1..=messages {
        let offer = Fact::Offered { stream: TOPIC, topic: TOPIC, digest: source.epoch * 1_000 + seq, bytes: 100 };
        lines.extend([line(opened + time_of(seq), offer), line(opened + time_of(seq) + 1, Fact::Accepted { seq })]);
    }
    lines
}

fn life(record: &str, is_feed: bool, ending: Micros, ended: Micros) -> Life {
    let node = if is_feed { "feed" } else { "desk" }.into();
    Life {
        node,
        record: record.into(),
        is_feed,
        is_stranger: false,
        memory_cap: 32 << 20,
        started: if record == "new" { RESTART } else { 0 },
        ending,
        ended,
        was_killed: ending == CRASH,
        failure: None,
    }
}

impl Records {
    fn honest() -> Self {
        let lives = vec![
            life("old", true, CRASH, CRASH),
            life("new", true, CLOSE, CLOSE + WINDOW),
            life("desk", false, END, END),
        ];
        let faults = vec![Fault { nodes: vec!["desk".into()], harm: Harm::Cut, at_most: CUT, at_least: CUT }];
        let mut new = feed(NEW, RESTART, 40);
        new.extend([line(CLOSE, Fact::Closing), line(CLOSE + WINDOW, Fact::Finished)]);
        let mut desk = vec![
            line(SUBSCRIBED, Fact::Subscribing { pattern: "signal.*", rewind: 0 }),
            line(SUBSCRIBED, Fact::Subscribed),
            line(SUBSCRIBED, Fact::Told(News::NewEpoch, OLD)),
            line(CUT.0 + 400 * MS, Fact::Told(News::Silent, OLD)),
            line(CUT.1, Fact::Told(News::Back, OLD)),
            line(CUT.1, loss(151, Some(180))),
            line(CRASH + 400 * MS, Fact::Told(News::Silent, OLD)),
            line(RESTART + MS - 1, loss(451, None)),
            line(RESTART + MS - 1, unnamed(OLD)),
            line(RESTART + MS, Fact::Told(News::NewEpoch, NEW)),
            line(CLOSE + MS, Fact::Told(News::Closed, NEW)),
            line(END, Fact::Finished),
        ];
        desk.extend(warnings(CUT.0, CUT.1 + 2 * MS).into_iter().chain(warnings(CRASH, RESTART + 2 * MS)));
        desk.push(line(CLOSE + SECOND, DEAF));
        desk.extend((11..=150).map(|seq| line(time_of(seq) + MS, message(OLD, seq))));
        desk.extend((181..=450).map(|seq| line(time_of(seq).max(CUT.1) + MS, message(OLD, seq))));
        desk.extend((1..=40).map(|seq| line(RESTART + time_of(seq) + MS, message(NEW, seq))));
        Self {
            run: Run { is_keyed: true, lives, faults, ..Run::default() },
            old: feed(OLD, 0, 450),
            new,
            desk,
            neighbour: Vec::new(),
        }
    }

    /// The desk has no subscription from message 21 to message 40, and no fault until long after.
    fn drop_and_take_up_again(&mut self) {
        (21..=40).for_each(|seq| self.remove(message(OLD, seq)));
        self.add(time_of(20) + 50 * MS, Fact::Unsubscribed { pattern: "signal.*" });
        self.add(time_of(40) + 50 * MS, Fact::Subscribing { pattern: "signal.*", rewind: 0 });
        self.add(time_of(40) + 50 * MS + 1, Fact::Subscribed);
    }

    /// The feed also declares a topic just before its crash, and the desk hears of it but never gets its name.
    fn honest_with_a_late_topic() -> Self {
        let mut records = Self::honest();
        records.old.push(declaration(CRASH - 20 * MS, "signal.late"));
        records
    }

    /// Then nothing but a name that had no time to come can be a reason for the notice of unnamed topics.
    fn subscribe_by_name(&mut self) {
        self.desk[0].fact = Fact::Subscribing { pattern: TOPIC, rewind: 0 };
    }

    /// The desk is cut for 1 s on a link of 1.5x, which gives it 5 s, and needs 3. A neighbour hears everything at once.
    fn honest_behind_a_bottleneck() -> Self {
        let (close, end) = (20_050 * MS, 33 * SECOND);
        let lives = vec![
            life("old", true, close, close + WINDOW),
            life("desk", false, end, end),
            Life { node: "neighbour".into(), ..life("neighbour", false, end, end) },
        ];
        let faults = vec![Fault { nodes: vec!["desk".into()], harm: Harm::Cut, at_most: BLINK, at_least: BLINK }];
        let mut old = feed(OLD, 0, 200);
        old.extend([line(close, Fact::Closing), line(close + WINDOW, Fact::Finished)]);
        let mut neighbour = vec![
            line(0, Fact::Subscribing { pattern: "signal.*", rewind: 0 }),
            line(0, Fact::Subscribed),
            line(0, Fact::Told(News::NewEpoch, OLD)),
            line(close + MS, Fact::Told(News::Closed, OLD)),
            line(close + SECOND, DEAF),
            line(end, Fact::Finished),
        ];
        neighbour.extend((1..=200).map(|seq| line(time_of(seq) + MS, message(OLD, seq))));
        let mut desk = neighbour.clone();
        hold_up(&mut desk, BLINK.0, BLINK.1 + 3 * SECOND);
        desk.extend([
            line(BLINK.0 + 400 * MS, Fact::Told(News::Silent, OLD)),
            line(BLINK.1, Fact::Told(News::Back, OLD)),
        ]);
        desk.extend(warnings(BLINK.0, BLINK.1));
        desk.last_mut().expect("Current is the last warning").at = close;
        let bottleneck = Some(Bottleneck { width_percent: 150, queue: 20 * MS });
        let run = Run { scene: Scene::Narrow, lives, faults, bottleneck, ..Run::default() };
        Self { run, old, new: Vec::new(), desk, neighbour }
    }

    /// The desk has no multicast for 5 s, and gets copies.
    fn honest_with_a_detour() -> Self {
        let mut records = Self::honest();
        let nodes = vec!["desk".into()];
        records.run.detours.push(Fault { nodes, harm: Harm::NoMulticast, at_most: DETOUR, at_least: DETOUR });
        records.add(DETOUR.0 + SECOND, Fact::Told(News::Unicast, OLD));
        records.add(DETOUR.1 + SECOND, Fact::Told(News::Multicast, OLD));
        records
    }

    /// Each message is a put to the one key of a map, which is complete from the fifth. The desk watches it.
    fn honest_with_state() -> Self {
        let mut records = Self::honest();
        for (feed, opened) in [(&mut records.old, 0), (&mut records.new, RESTART)] {
            feed.insert(1, line(opened, Fact::Changing { key: KEY }));
            feed.push(line(opened + time_of(5) + 2, Fact::Completing));
        }
        records.desk = vec![
            line(0, Fact::Watching { may_skip: false, expected: "signals" }),
            line(time_of(11) + 2 * MS, Fact::Synced { publishers: "signals" }),
            line(CUT.0 + 200 * MS, update(OLD, Step::Stale)),
            line(CUT.1, update(OLD, Step::OutOfDate { is_loss: true })),
            line(CUT.1 + MS, update(OLD, Step::Fresh)),
            line(CRASH + 200 * MS, update(OLD, Step::Stale)),
            line(RESTART + MS, update(OLD, Step::OutOfDate { is_loss: false })),
            line(RESTART + MS, update(NEW, Step::Fresh)),
            line(CLOSE + MS, update(NEW, Step::OutOfDate { is_loss: false })),
        ];
        for (source, opened, first, last) in [(OLD, 0, 11, 150), (OLD, 0, 281, 450), (NEW, RESTART, 5, 40)] {
            let at = |seq| opened + time_of(seq) + MS;
            records.add(at(first), put(source, first, None));
            records.add(at(first), update(source, Step::InStep { seq: first }));
            (first + 1..=last).for_each(|seq| records.add(at(seq), put(source, seq, Some(seq))));
        }
        (0..550).map(time_of).for_each(|at| records.add(at + 3 * MS, Fact::Drawn { since: at }));
        records.add(time_of(52), looked_up(time_of(52), 50));
        records
    }

    fn event(&mut self, fact: Fact<'_>) -> &mut Line<'static> {
        self.desk.iter_mut().find(|line| line.fact == fact).expect("the honest record has it")
    }

    fn set_age(&mut self, seq: u64, to: Micros) {
        if let Fact::Message { age, .. } = &mut self.event(message(OLD, seq)).fact {
            *age = Some(to);
        }
    }

    fn remove(&mut self, fact: Fact<'_>) {
        self.event(fact).fact = Fact::Counter { name: "nothing", value: 0 };
    }

    fn add(&mut self, at: Micros, fact: Fact<'static>) {
        self.desk.push(line(at, fact));
    }

    fn broken(self) -> Vec<Rule> {
        self.verdict().broken()
    }

    fn verdict(mut self) -> Verdict {
        self.desk.sort_by_key(|line| line.at);
        self.neighbour.sort_by_key(|line| line.at);
        let record_of = |life: &Life| {
            Ok::<_, Infallible>(match life.record.as_str() {
                "old" => self.old.clone(),
                "new" => self.new.clone(),
                "neighbour" => self.neighbour.clone(),
                _ => self.desk.clone(),
            })
        };
        let Ok(verdict) = judge(&self.run, record_of);
        verdict
    }
}

type Tampering = (Rule, &'static str, fn(&mut Records));

const TAMPERINGS: &[Tampering] = &[
    (Rule::Numbered, "a number is skipped", |r| r.old[3].fact = Fact::Accepted { seq: 2 }),
    (Rule::Genuine, "another life's bytes", |r| {
        r.event(message(NEW, 7)).fact =
            Fact::Message { source: NEW, stream: TOPIC, topic: TOPIC, seq: 7, digest: 11_007, age: None };
    }),
    (Rule::Genuine, "an epoch that never was", |r| r.add(9 * SECOND, message(Source { epoch: 33, ..OLD }, 1))),
    (Rule::InOrder, "a duplicate", |r| r.add(time_of(50) + 2 * MS, message(OLD, 50))),
    (Rule::InOrder, "two change places", |r| r.event(message(OLD, 50)).at += 150 * MS),
    (Rule::InOrder, "one comes after its notice", |r| r.add(CUT.1 + 1, message(OLD, 180))),
    (Rule::Wanted, "one comes after unsubscribing", |r| r.add(49 * SECOND, Fact::Unsubscribed { pattern: "signal.*" })),
    (Rule::Wanted, "a desk with no trouble gets an older one after unsubscribing", |r| {
        r.desk.retain(|line| line.at <= time_of(50) + MS || line.fact == Fact::Finished);
        r.add(time_of(50) + MS / 2, Fact::Unsubscribed { pattern: "signal.*" });
    }),
    (Rule::NoSilentGap, "what a topic was owed when it was dropped never comes", |r| {
        r.desk.retain(|line| line.at < CUT.0 + SECOND || line.fact == Fact::Finished);
        r.add(CUT.0 + SECOND, Fact::Unsubscribed { pattern: "signal.*" });
    }),
    (Rule::NoSilentGap, "one is skipped", |r| r.remove(message(OLD, 50))),
    (Rule::NoSilentGap, "the first after subscribing is skipped", |r| r.remove(message(OLD, 11))),
    (Rule::NoSilentGap, "the first of an epoch is skipped", |r| r.remove(message(NEW, 1))),
    (Rule::NoSilentGap, "the last before a crash is skipped", |r| r.remove(message(OLD, 450))),
    (Rule::NoSilentGap, "the last before a close is skipped", |r| r.remove(message(NEW, 40))),
    (Rule::NoSilentGap, "a notice is one short", |r| r.event(loss(151, Some(180))).fact = loss(151, Some(179))),
    (Rule::ExactNotice, "a notice of what never was", |r| r.event(loss(451, None)).fact = loss(451, Some(460))),
    (Rule::ExactNotice, "an open notice of the living", |r| r.add(40 * SECOND, loss(400, None))),
    (Rule::NoHistory, "one from before subscribing", |r| r.add(SUBSCRIBED + 1, message(OLD, 5))),
    (Rule::NoHistory, "one from between two subscriptions", |r| {
        r.drop_and_take_up_again();
        r.add(time_of(40) + 60 * MS, message(OLD, 30));
    }),
    (Rule::NoHistory, "a notice from between two subscriptions, though the publisher could be asked", |r| {
        r.drop_and_take_up_again();
        r.add(time_of(40) + 60 * MS, loss(30, Some(30)));
    }),
    (Rule::SilenceTold, "Silent is late", |r| r.event(Fact::Told(News::Silent, OLD)).at += 101 * MS),
    (Rule::SilenceTrue, "Back is late", |r| r.event(Fact::Told(News::Back, OLD)).at += 2 * SECOND),
    (Rule::SilenceTrue, "a false alarm", |r| {
        r.add(5 * SECOND, Fact::Told(News::Silent, OLD));
        r.add(5 * SECOND, Fact::Told(News::Back, OLD));
    }),
    (Rule::FullWindow, "one expires 50 ms early", |r| {
        r.remove(message(OLD, 181));
        r.event(loss(151, Some(180))).fact = loss(151, Some(181));
    }),
    (Rule::Repaired, "a desk waits for the window to pass", |r| {
        (181..=450).for_each(|seq| r.remove(message(OLD, seq)));
        r.event(loss(451, None)).fact = loss(181, None);
    }),
    (Rule::NoStall, "a notice is late", |r| {
        let held = r.desk.iter_mut().filter(|line| (CUT.1..CUT.1 + 2 * SECOND).contains(&line.at));
        held.filter(|line| !matches!(line.fact, Fact::Told(..))).for_each(|line| line.at = CUT.1 + 2 * SECOND);
    }),
    (Rule::RefusedOnlyWhenFull, "an empty window refuses", |r| r.old[3].fact = Fact::RefusedAsFull),
    (Rule::NeverWaits, "publish blocks", |r| r.old[3].at += 150 * MS),
    (Rule::NeverWaits, "close waits", |r| r.new.last_mut().unwrap().at += 451 * MS),
    (Rule::FullWindow, "a close cuts the window short", |r| r.new.last_mut().unwrap().at -= 51 * MS),
    (Rule::Ended, "Closed waits for the linger", |r| r.event(Fact::Told(News::Closed, NEW)).at += SECOND),
    (Rule::ExactNotice, "one that lingers is called gone", |r| {
        r.event(message(NEW, 40)).fact = Fact::Counter { name: "nothing", value: 0 };
        r.add(CLOSE, Fact::Loss { source: NEW, stream: TOPIC, first: 40, last: Some(40), is_expired: false });
    }),
    (Rule::Repaired, "one expires with 1.5 s to fetch it in", |r| {
        (181..=196).for_each(|seq| r.remove(message(OLD, seq)));
        r.event(loss(151, Some(180))).fact = loss(151, Some(196));
        hold_up(&mut r.desk, CUT.1, 29_700 * MS);
        r.event(loss(151, Some(196))).at = 29_650 * MS;
    }),
    (Rule::Undisturbed, "a blink excuses a freeze 2 s later", |r| {
        let blink = (2_800 * MS, 2_900 * MS);
        r.run.faults.push(Fault { nodes: vec!["feed".into()], harm: Harm::Cut, at_most: blink, at_least: blink });
        freeze(r);
    }),
    (Rule::NoSilentGap, "a life of 400 ms is never told of", |r| {
        r.desk.retain(|line| line.at < RESTART + MS || line.fact == Fact::Finished);
        r.new.retain(|line| line.at < RESTART + 450 * MS);
        r.run.lives[1] = Life { was_killed: true, ..life("new", true, RESTART + 450 * MS, RESTART + 450 * MS) };
    }),
    (Rule::NoSilentGap, "nor is a topic of 100 ms", |r| {
        r.desk[0].fact = Fact::Subscribing { pattern: "late", rewind: 0 };
        r.desk.retain(|line| !matches!(line.fact, Fact::Message { .. } | Fact::Loss { .. }));
        let offer = Fact::Offered { stream: "late", topic: "late", digest: 0, bytes: 0 };
        let at = CRASH - 100 * MS;
        r.old.extend([declaration(at, "late"), line(at, offer), line(at, Fact::Accepted { seq: 1 })]);
    }),
    (Rule::Undisturbed, "a healthy desk freezes", freeze),
    (Rule::Bounded, "a window stays open", |r| {
        r.old.push(line(CRASH, Fact::Counter { name: "window_bytes", value: 9 << 20 }))
    }),
    (Rule::Bounded, "a desk hoards", |r| r.add(CRASH, Fact::Counter { name: "held_bytes", value: 64 << 20 })),
    (Rule::Survives, "a process panics", |r| r.run.lives[2].failure = Some("exit status: 101".into())),
    (Rule::Announced, "a restart goes unannounced", |r| r.remove(Fact::Told(News::NewEpoch, NEW))),
    (Rule::Announced, "an epoch is used again", |r| r.new[0].fact = Fact::Opened(OLD)),
    (Rule::Unmixed, "a straggler", |r| r.event(message(OLD, 450)).at = RESTART + SECOND),
    (Rule::Ended, "a crash with no open notice", |r| r.remove(loss(451, None))),
    (Rule::Ended, "a close is left open", |r| {
        r.add(CLOSE, Fact::Loss { source: NEW, stream: TOPIC, first: 41, last: None, is_expired: false });
    }),
    (Rule::Ended, "a close that was barely heard is left open", |r| {
        r.add(CLOSE + WINDOW + MS, Fact::Starved { since: CLOSE + 2 * MS });
        r.add(CLOSE, Fact::Loss { source: NEW, stream: TOPIC, first: 41, last: None, is_expired: false });
    }),
    (Rule::Ended, "a close goes untold", |r| r.remove(Fact::Told(News::Closed, NEW))),
    (Rule::Ended, "a crash passes for a close", |r| r.event(loss(451, None)).fact = Fact::Told(News::Closed, OLD)),
    (Rule::Twins, "a restart passes for a conflict", |r| r.add(47 * SECOND, Fact::Told(News::NameConflict, NEW))),
    (Rule::Twins, "a feed takes its last life for a twin", |r| r.new.push(line(47 * SECOND, Fact::HasTwin))),
    (Rule::NeverYounger, "an age leaves out the time in a cut", |r| r.set_age(200, MS)),
    (Rule::LittleOlder, "a fresh message is called old", |r| r.set_age(50, 60 * MS)),
    (Rule::BehindTold, "Behind is late", |r| r.event(BEHIND).at += 51 * MS),
    (Rule::BehindTold, "Current is early", |r| r.event(CURRENT).at -= 60 * MS),
    (Rule::BehindTold, "a crash leaves a topic current", |r| {
        r.desk.retain(|line| line.at < CRASH || ![BEHIND, CURRENT].contains(&line.fact));
    }),
    (Rule::WarnedFirst, "a desk wakes, and hands over old messages as live", |r| {
        freeze(r);
        r.add(time_of(54) - 1, Fact::Starved { since: time_of(50) });
        r.add(time_of(54) - 1, Fact::Polled);
    }),
    (Rule::BehindTrue, "Current is late", |r| r.event(CURRENT).at += 2_100 * MS),
    (Rule::BehindTrue, "a false alarm where nothing is lost", |r| {
        r.run.scene = Scene::Slow;
        r.add(5 * SECOND, BEHIND);
        r.add(5 * SECOND + MS, CURRENT);
    }),
    (Rule::SilenceTrue, "a slow application blames its publisher", |r| {
        (r.run.scene, r.run.faults[0].harm) = (Scene::Slow, Harm::Slow);
    }),
    (Rule::AnswerTrue, "a lag is understated", |r| {
        r.add(CUT.0 + SECOND, Fact::Asked { topic: TOPIC, lag: Some(990 * MS), is_behind: true });
    }),
    (Rule::AnswerTrue, "a long lag is called current", |r| {
        r.add(CUT.0 + SECOND, Fact::Asked { topic: TOPIC, lag: Some(SECOND), is_behind: false });
    }),
    (Rule::DeafTold, "Deaf is late", |r| r.event(DEAF).at += 51 * MS),
    (Rule::DeafTold, "a desk with the wrong key hears only that there is nobody", |r| {
        r.run.lives[2].is_stranger = true
    }),
    (Rule::DeafTrue, "Hearing is late", |r| r.event(Fact::Hearing).at += 2 * SECOND),
    (Rule::DeafTrue, "a cut is blamed on the key", |r| r.event(DEAF).fact = Fact::Deaf { is_other_key: true }),
    (Rule::Alternating, "Behind comes twice", |r| r.add(CUT.0 + SECOND, BEHIND)),
    (Rule::Alternating, "Hearing ends nothing", |r| r.add(5 * SECOND, Fact::Hearing)),
    (Rule::Private, "a stranger is believed", |r| r.run.lives[1].is_stranger = true),
    (Rule::Private, "a message is legible", |r| r.run.legible_datagrams = 1),
];

/// Of the records with a late topic.
const TAMPERINGS_WITH_UNNAMED: &[Tampering] = &[
    (Rule::Genuine, "it has an end", |r| {
        r.event(unnamed(OLD)).fact =
            Fact::Loss { source: OLD, stream: Loss::UNNAMED, first: 1, last: Some(1), is_expired: false };
    }),
    (Rule::ExactNotice, "there was no such topic", |r| {
        r.subscribe_by_name();
        r.old.pop();
    }),
    (Rule::ExactNotice, "the desk knew every name", |r| {
        r.subscribe_by_name();
        r.add(RESTART, Fact::Loss { source: OLD, stream: "signal.late", first: 1, last: None, is_expired: false });
    }),
    (Rule::Ended, "a wildcard gets none", |r| r.remove(unnamed(OLD))),
    (Rule::ExactNotice, "its publisher lives", |r| r.event(unnamed(OLD)).at = CRASH - MS),
    (Rule::ExactNotice, "an unwanted name had time to come", |r| {
        r.subscribe_by_name();
        *r.old.last_mut().unwrap() = declaration(CRASH - 600 * MS, "track.late");
    }),
    (Rule::Ended, "it stands in for a name that had time to come", |r| r.old.last_mut().unwrap().at -= 600 * MS),
    (Rule::Ended, "it stands in for a known stream's open notice", |r| r.remove(loss(451, None))),
    (Rule::NoSilentGap, "it stands in for a known stream's last message", |r| r.remove(message(OLD, 450))),
    (Rule::SilenceTold, "it stands in for Silent", |r| {
        r.desk.retain(|line| line.at != CRASH + 400 * MS);
        r.event(unnamed(OLD)).at = CRASH + 400 * MS;
    }),
    (Rule::Unmixed, "it comes twice", |r| r.add(RESTART + MS - 1, unnamed(OLD))),
    (Rule::Unmixed, "its epoch goes on", |r| r.event(unnamed(OLD)).at = RESTART),
    (Rule::Unmixed, "it follows the next epoch", |r| r.event(unnamed(OLD)).at += MS),
    (Rule::Ended, "it comes with a close that was well heard", |r| {
        r.new.push(declaration(CLOSE, "signal.late"));
        r.add(CLOSE, unnamed(NEW));
    }),
];

/// Of the records behind a bottleneck.
const TAMPERINGS_BEHIND_A_BOTTLENECK: &[Tampering] = &[
    (Rule::Spared, "the neighbour's last message is lost, with a true notice", |r| {
        let last = r.neighbour.iter_mut().find(|line| line.fact == message(OLD, 200)).unwrap();
        *last = line(
            20_050 * MS,
            Fact::Loss { source: OLD, stream: TOPIC, first: 200, last: Some(200), is_expired: false },
        );
    }),
    (Rule::CaughtUp, "it takes 10 ms too long", |r| hold_up(&mut r.desk, BLINK.0, BLINK.1 + 5_010 * MS)),
    (Rule::CaughtUp, "it relapses", |r| hold_up(&mut r.desk, 15 * SECOND, 15_300 * MS)),
    (Rule::CaughtUp, "the neighbour falls behind", |r| hold_up(&mut r.neighbour, 8 * SECOND, 10 * SECOND)),
    (Rule::Prompt, "the neighbour waits 71 ms", |r| hold_up(&mut r.neighbour, 5 * SECOND, 5_071 * MS)),
    (Rule::Prompt, "on a link of 1.3x it waits 271 ms", |r| {
        r.run.bottleneck = Some(Bottleneck { width_percent: 130, queue: 20 * MS });
        hold_up(&mut r.neighbour, 5 * SECOND, 5_271 * MS);
    }),
    (Rule::Repaired, "a hopeless backlog excuses the loss of a later message", |r| {
        r.run.bottleneck = Some(Bottleneck { width_percent: 105, queue: 20 * MS });
        hold_up(&mut r.desk, 9 * SECOND, 19_002 * MS);
        *r.event(message(OLD, 90)) = line(19_001 * MS, loss(90, Some(90)));
    }),
    (Rule::NoSilentGap, "the five promises still bind", |r| r.remove(message(OLD, 35))),
];

const TAMPERINGS_WITH_A_DETOUR: &[Tampering] = &[
    (Rule::DetourTold, "Unicast is late", |r| r.event(Fact::Told(News::Unicast, OLD)).at += MS),
    (Rule::DetourTold, "Multicast never comes", |r| r.remove(Fact::Told(News::Multicast, OLD))),
    (Rule::SilenceTrue, "the detour excuses only its first second", |r| {
        r.add(6 * SECOND, Fact::Told(News::Silent, OLD));
        r.add(6 * SECOND + MS, Fact::Told(News::Back, OLD));
    }),
];

const TAMPERINGS_WITH_STATE: &[Tampering] = &[
    (Rule::MapTrue, "a wrong value", |r| r.event(put(OLD, 50, Some(50))).fact = put(OLD, 49, Some(50))),
    (Rule::MapTrue, "the old life's value survives", |r| r.remove(put(NEW, 5, None))),
    (Rule::MapTrue, "a key too many", |r| r.add(CUT.1, update(OLD, Step::Change { key: "N18", digest: 1, seq: None }))),
    (Rule::MapTrue, "a map from before it was complete", |r| {
        r.add(SECOND, put(OLD, 4, None));
        r.add(SECOND, update(OLD, Step::InStep { seq: 4 }));
    }),
    (Rule::MapTrue, "it goes back", |r| {
        r.add(CUT.1 + MS, put(OLD, 149, None));
        r.add(CUT.1 + MS, update(OLD, Step::InStep { seq: 149 }));
    }),
    (Rule::EveryChange, "one is skipped", |r| r.remove(put(OLD, 50, Some(50)))),
    (Rule::EveryChange, "one comes twice", |r| r.add(time_of(50) + 2 * MS, put(OLD, 50, Some(50)))),
    (Rule::EveryChange, "a loss is not told", |r| r.remove(update(OLD, Step::OutOfDate { is_loss: true }))),
    (Rule::StaleTold, "a cut is told late", |r| r.event(update(OLD, Step::Stale)).at += 200 * MS),
    (Rule::StaleTold, "a crash is not told", |r| r.desk.retain(|line| line.at != CRASH + 200 * MS)),
    (Rule::LookupTrue, "an old map is called live", |r| r.add(time_of(54), looked_up(time_of(54), 50))),
    (Rule::LookupTrue, "so is a dead publisher's", |r| r.add(RESTART, looked_up(RESTART, 450))),
    (Rule::LookupTrue, "and a lingering one's", |r| {
        let (since, sum) = (CLOSE + 400 * MS, NEW.epoch * 1_000 + 40);
        r.add(since, Fact::LookedUp { since, topic: TOPIC, sum });
    }),
    (Rule::SyncedTrue, "a stream is out of date", |r| r.add(CUT.1 + MS, Fact::Synced { publishers: "signals" })),
    (Rule::SyncedTrue, "one that is expected is not covered", |r| r.add(MS, Fact::Synced { publishers: "" })),
    (Rule::SyncedTrue, "a topic is missing", |r| r.old.push(declaration(0, "signal.south"))),
    (Rule::Heals, "it stays stale", |r| r.remove(update(OLD, Step::Fresh))),
    (Rule::Undisturbed, "changes wait", |r| {
        (50..54).for_each(|seq| r.event(put(OLD, seq, Some(seq))).at = time_of(54));
    }),
];

/// What came in this time comes only at its end.
fn hold_up(lines: &mut [Line<'_>], from: Micros, until: Micros) {
    let messages = lines.iter_mut().filter(|line| matches!(line.fact, Fact::Message { .. }));
    messages.filter(|line| (from..until).contains(&line.at)).for_each(|line| line.at = until);
}

fn freeze(records: &mut Records) {
    (50..54).for_each(|seq| records.event(message(OLD, seq)).at = time_of(54));
}

#[test]
fn a_faultless_bus_passes() {
    assert_eq!(Records::honest().broken(), []);
    assert_eq!(Records::honest_with_a_late_topic().broken(), []);
}

#[test]
fn the_time_between_two_subscriptions_is_not_owed() {
    let mut records = Records::honest();
    records.drop_and_take_up_again();
    let broken = records.broken();
    assert!(!broken.contains(&Rule::NoHistory) && !broken.contains(&Rule::NoSilentGap), "{broken:?}");
}

#[test]
fn a_topic_that_is_dropped_during_a_cut_may_be_paid_afterwards() {
    let mut records = Records::honest();
    records.desk.retain(|line| line.at < CUT.0 + SECOND || line.fact == Fact::Finished);
    records.add(CUT.0 + SECOND, Fact::Unsubscribed { pattern: "signal.*" });
    records.add(CUT.1, loss(151, Some(160)));
    let broken = records.broken();
    assert!(!broken.contains(&Rule::Wanted) && !broken.contains(&Rule::NoSilentGap), "{broken:?}");
}

#[test]
fn true_ages_and_answers_pass() {
    let mut records = Records::honest();
    records.set_age(50, 2 * MS);
    records.set_age(200, CUT.1 + 2 * MS - time_of(200));
    records.add(CUT.1, Fact::Polled);
    records.add(CUT.0 + SECOND, Fact::Asked { topic: TOPIC, lag: Some(SECOND), is_behind: true });
    assert_eq!(records.broken(), []);
}

#[test]
fn every_tampering_breaks_its_rule() {
    assert_each_breaks_its_rule(TAMPERINGS, Records::honest);
}

#[test]
fn a_notice_of_unnamed_topics_must_be_true_and_excuses_nothing() {
    assert_each_breaks_its_rule(TAMPERINGS_WITH_UNNAMED, Records::honest_with_a_late_topic);
}

#[test]
fn open_notices_may_come_after_a_window_unheard_and_settle_nothing() {
    let noticed_after = |time| {
        let mut records = Records::honest();
        records.add(CUT.0 + time, loss(151, None));
        records.add(CUT.0 + time, unnamed(OLD));
        records
    };
    assert_eq!(noticed_after(10_400 * MS).broken(), []);
    assert_eq!(noticed_after(9_900 * MS).broken(), [Rule::ExactNotice]);
    let mut records = noticed_after(10_400 * MS);
    records.event(Fact::Told(News::Back, OLD)).at += 20 * MS;
    assert_eq!(records.broken(), [], "its messages may come before its heartbeat");
    for harm in [Harm::Lossy, Harm::Congested, Harm::Mute, Harm::Pause, Harm::Slow] {
        let mut records = noticed_after(10_400 * MS);
        records.run.faults[0].harm = harm;
        assert!(records.broken().contains(&Rule::ExactNotice), "{harm:?} lets heartbeats through");
    }
    let mut records = noticed_after(10_400 * MS);
    records.remove(loss(151, Some(180)));
    assert!(records.broken().contains(&Rule::NoSilentGap));
}

#[test]
fn a_twin_may_go_on_before_its_heartbeat_only_once_its_conflict_has_been_told() {
    for is_told in [true, false] {
        let mut records = Records::honest();
        records.new.iter_mut().for_each(|line| line.at -= RESTART - SECOND);
        records.add(CUT.0 + 10_400 * MS, loss(151, None));
        records.event(Fact::Told(News::Back, OLD)).at += 20 * MS;
        if is_told {
            records.add(2 * SECOND, Fact::Told(News::NameConflict, OLD));
        }
        assert_eq!(records.broken().contains(&Rule::Unmixed), !is_told);
    }
}

#[test]
fn only_a_dropped_topics_open_notice_may_follow_that_for_unnamed_topics() {
    for (pattern, is_mixed) in [("signal.*", false), ("track.*", true)] {
        let mut records = Records::honest();
        let at = CRASH + 100 * MS;
        records.add(at, Fact::Subscribing { pattern: "track.*", rewind: 0 });
        records.add(at + 1, Fact::Subscribed);
        records.add(at + 2, Fact::Unsubscribed { pattern });
        records.event(unnamed(OLD)).at -= 2 * MS;
        assert_eq!(records.broken().contains(&Rule::Unmixed), is_mixed, "{pattern}");
    }
}

#[test]
fn a_life_that_never_answered_is_told_of_again_only_if_it_fell_silent_again() {
    for (first, second, is_mixed) in [(20_000, 21_000, false), (20_000, 20_001, true), (45_500, 45_950, true)] {
        let mut records = Records::honest();
        records.desk.retain(|line| match line.fact {
            Fact::Message { source, .. } | Fact::Loss { source, .. } | Fact::Told(_, source) => source != OLD,
            _ => true,
        });
        [first, second].into_iter().for_each(|at| records.add(at * MS, unnamed(OLD)));
        assert_eq!(records.broken().contains(&Rule::Unmixed), is_mixed, "at {first} and {second} ms");
    }
}

/// The desk starts at 20 s, and has the notice a second and a half later.
#[test]
fn a_living_publisher_that_never_answered_is_told_of_only_after_a_fault() {
    const TOLD: Micros = 21_500 * MS;
    let is_exact = |node: &str, harm, from, until| {
        let mut records = Records::honest();
        records.run.faults =
            vec![Fault { nodes: vec![node.into()], harm, at_most: (from, until), at_least: (from, until) }];
        records.desk = vec![
            line(20 * SECOND, Fact::Subscribing { pattern: "signal.*", rewind: 0 }),
            line(20 * SECOND, Fact::Subscribed),
            line(TOLD, unnamed(OLD)),
            line(END, Fact::Finished),
        ];
        !records.broken().contains(&Rule::ExactNotice)
    };
    let (from, until) = (19 * SECOND, 22 * SECOND);
    for harm in [Harm::Mute, Harm::Pause, Harm::Cut] {
        assert!(is_exact("feed", harm, from, until), "{harm:?}");
        assert!(!is_exact("feed", harm, TOLD - 100 * MS, until), "it was too brief");
        assert!(!is_exact("feed", harm, from, TOLD - 900 * MS), "it was back");
    }
}

#[test]
fn a_retired_key_is_another_only_once_it_is_retired() {
    for (retired_at, broken) in [(CLOSE, &[][..]), (END, &[Rule::DeafTrue])] {
        let mut records = Records::honest();
        (records.run.is_keyed, records.run.hear_retired_key) = (true, vec![("desk".into(), retired_at)]);
        records.add(CLOSE + 2 * SECOND, Fact::Deaf { is_other_key: true });
        assert_eq!(records.broken(), broken);
    }
}

#[test]
fn a_detour_is_told_and_excuses_little() {
    assert_eq!(Records::honest_with_a_detour().broken(), []);
    assert_each_breaks_its_rule(TAMPERINGS_WITH_A_DETOUR, Records::honest_with_a_detour);
}

#[test]
fn a_map_is_held_against_its_publishers() {
    assert_eq!(Records::honest_with_state().broken(), []);
    assert_each_breaks_its_rule(TAMPERINGS_WITH_STATE, Records::honest_with_state);
}

#[test]
fn a_bottleneck_has_limits_of_its_own() {
    assert_each_breaks_its_rule(TAMPERINGS_BEHIND_A_BOTTLENECK, Records::honest_behind_a_bottleneck);

    let mut records = Records::honest_behind_a_bottleneck();
    hold_up(&mut records.desk, BLINK.0, BLINK.1 + 5 * SECOND);
    hold_up(&mut records.neighbour, 5 * SECOND, 5_070 * MS);
    assert_eq!(records.broken(), [], "just within both limits");
}

#[test]
fn a_desk_that_was_starved_until_the_feed_ended_proves_nothing() {
    let mut records = Records::honest_behind_a_bottleneck();
    hold_up(&mut records.desk, BLINK.0, 20_050 * MS);
    records.add(20 * SECOND, Fact::Starved { since: 5 * SECOND });
    let verdict = records.verdict();
    assert_eq!(verdict.broken(), []);
    assert!(verdict.untested().contains(&"enough clear time to catch up in".into()));
    assert!(verdict.untested().contains(&"a machine idle enough to judge speed by".into()));
}

#[test]
fn a_starved_run_proves_nothing_in_any_scene() {
    let is_doubted = |records: Records| records.verdict().untested().iter().any(|it| it.contains("idle enough"));
    assert!(!is_doubted(Records::honest()));
    let mut records = Records::honest();
    records.add(50 * SECOND, Fact::Starved { since: SECOND });
    assert!(is_doubted(records));
}

fn assert_each_breaks_its_rule(tamperings: &[Tampering], honest: fn() -> Records) {
    for (rule, what, tamper) in tamperings {
        let mut records = honest();
        tamper(&mut records);
        let broken = records.broken();
        assert!(broken.contains(rule), "{what}: expected {rule:?}, found {broken:?}");
    }
}

#[test]
fn every_rule_is_tampered_with() {
    for rule in Rule::ALL {
        let mut tamperings =
            [TAMPERINGS, TAMPERINGS_BEHIND_A_BOTTLENECK, TAMPERINGS_WITH_A_DETOUR, TAMPERINGS_WITH_STATE]
                .into_iter()
                .flatten();
        assert!(tamperings.any(|(tampered, ..)| tampered == rule), "nothing shows that {rule:?} can fail");
    }
}

#[test]
fn a_run_proves_nothing_about_a_crash_that_missed_the_catch_up() {
    let is_proven = |catch_up_at, shared: &[u64], lacks_from| {
        let mut records = Records::honest();
        records.run.scene = Scene::CatchUp;
        (lacks_from..=450).for_each(|seq| records.remove(message(OLD, seq)));
        for (at, &value) in (catch_up_at..).zip(shared) {
            records.old.push(line(at, Fact::Counter { name: "catch_up_shared", value }));
        }
        !records.verdict().untested().contains(&"feeds killed in a catch-up".into())
    };
    let seen_before = [SECOND / 5, SECOND, 9 * SECOND];
    assert_eq!(seen_before.map(|before| is_proven(CRASH - before, &[11], 420)), [true, false, false]);
    assert!(!is_proven(CRASH - SECOND / 5, &[1], 420), "one shared packet is no catch-up");
    assert!(!is_proven(CRASH - SECOND / 5, &[11, 11], 420), "it was over");
    assert!(!is_proven(CRASH - SECOND / 5, &[1000], 448), "nobody was far behind");
}

#[test]
fn a_run_whose_nodes_were_started_late_proves_nothing() {
    let is_doubted = |latest_start| {
        let mut records = Records::honest();
        records.run.latest_start = latest_start;
        records.verdict().untested().contains(&"a start on time".into())
    };
    assert_eq!([SECOND / 10, 3 * SECOND].map(is_doubted), [false, true]);
}

#[test]
fn starvation_excuses_a_delay_but_not_a_gap() {
    let mut records = Records::honest();
    freeze(&mut records);
    records.add(time_of(54), Fact::Starved { since: time_of(50) });
    records.remove(message(OLD, 52));
    assert!(records.broken().contains(&Rule::NoSilentGap));

    let mut records = Records::honest();
    freeze(&mut records);
    records.add(time_of(54), Fact::Starved { since: time_of(50) });
    assert_eq!(records.broken(), []);
}
