//! The publishers and desks of `random-rust.py`. Every feed plays one timetable by the host's clock, so a desk judges itself.

use std::collections::{BTreeMap, HashMap, HashSet, VecDeque};
use std::os::fd::AsRawFd;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::sleep;
use std::time::Duration;

use lineside::*;

const TICKS: u64 = 120_000;
const FEEDS: [&str; 3] = ["p", "q", "f"];
/// `behind_after`, a member's pledge, and room for a busy core.
const LATE_MS: u64 = 800;

/// A busy core holds nothing up for so long.
const STUCK_MS: u64 = 5000;

type Keys = [u64; 6];

#[repr(C, packed)]
struct EpollEvent(u32, u64);

unsafe extern "C" {
    fn clock_gettime(clock: i32, time: &mut [i64; 2]) -> i32;
    fn epoll_create1(flags: i32) -> i32;
    fn epoll_ctl(epoll: i32, operation: i32, fd: i32, event: &mut EpollEvent) -> i32;
    fn epoll_wait(epoll: i32, event: &mut EpollEvent, most: i32, timeout_ms: i32) -> i32;
}

fn setting(name: &str) -> u64 {
    std::env::var(name).map_or(0, |it| it.parse().unwrap())
}

fn now() -> u64 {
    static BEGAN: std::sync::LazyLock<u64> = std::sync::LazyLock::new(|| setting("BEGAN_MS"));
    let mut time = [0; 2];
    unsafe { clock_gettime(1, &mut time) };
    (time[0] * 1000 + time[1] / 1_000_000) as u64 - *BEGAN
}

fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

struct Dice(u64);

impl Dice {
    fn below(&mut self, limit: u64) -> u64 {
        self.0 = self.0.wrapping_add(0x9e3779b97f4a7c15);
        let mixed = (self.0 ^ (self.0 >> 30)).wrapping_mul(0xbf58476d1ce4e5b9);
        ((mixed ^ (mixed >> 27)).wrapping_mul(0x94d049bb133111eb) >> 20) % limit
    }

    fn pick<T: Copy>(&mut self, all: &[T]) -> T {
        all[self.below(all.len() as u64) as usize]
    }

    fn pattern(&mut self, kind: &str) -> String {
        format!(
            "{kind}.{}.{}.*",
            self.pick(&["*", "*", "p", "q", "f"]),
            self.pick(&["*", "*", "*", "0", "1", "3", "6"])
        )
    }
}

/// What happens in one millisecond: a message and a change, on the two topics that end in `name`.
struct Tick {
    name: String,
    life: (u64, u64),
    ends_at: u64,
    number: u64,
    key: usize,
    after: Keys,
    previous: u64,
    next: u64,
}

fn timetable() -> Vec<Tick> {
    let (mut dice, mut all, mut last) = (Dice(1), Vec::<Tick>::new(), HashMap::new());
    for tick in 0..TICKS {
        let line = u64::from((dice.below(512) | 256).trailing_zeros());
        let period = [TICKS, 700, TICKS, 2300, TICKS, 5100, TICKS, 9000, TICKS][line as usize];
        let life = (line, tick / period);
        let before = last.insert(life, tick as usize).map(|it| {
            all[it].next = tick;
            (it as u64, all[it].number, all[it].after)
        });
        let ((previous, number, mut after), key) = (before.unwrap_or_default(), dice.below(6) as usize);
        after[key] = if key > 0 && dice.below(4) == 0 { 0 } else { tick };
        let (name, ends_at) = (format!("{line}.{}", life.1), (life.1 + 1) * period);
        all.push(Tick { name, life, ends_at, number: number + 1, key, after, previous, next: ends_at });
    }
    all
}

/// Feed `q` uses its names again.
fn topic(kind: &str, feed: &str, tick: &Tick) -> String {
    if feed == "q" { format!("{kind}.q.{}.0", tick.life.0) } else { format!("{kind}.{feed}.{}", tick.name) }
}

/// The members' source has 32 numbers for each tick: first those of its retirements, then its message's and its change's.
const NUMBERS: u64 = 32;

/// What a number of the feed `f` would be at a plain publisher: how many events the topic has had by then.
fn own_number(table: &[Tick], topic: &str, number: Seq) -> Seq {
    let Some(name) = topic[1..].strip_prefix(".f.") else { return number };
    let ticks = (number.0 + 1 + u64::from(topic.starts_with('m'))) / NUMBERS;
    Seq(table[..ticks as usize].iter().rfind(|it| it.name == name).map_or(0, |it| it.number))
}

fn matches(pattern: &str, topic: &str) -> bool {
    pattern.split('.').zip(topic.split('.')).all(|(wanted, token)| ["*", ">", token].contains(&wanted))
}

fn payload(tick: u64) -> Vec<u8> {
    let mut bytes = [tick.to_le_bytes(), now().to_le_bytes()].concat();
    bytes.resize(if tick % 97 == 0 { 5000 } else { 100 }, 0);
    bytes
}

fn word(bytes: &[u8]) -> u64 {
    u64::from_le_bytes(bytes[..8].try_into().unwrap())
}

fn publish(feed: &str, member: Option<&str>) -> Result<()> {
    static CLOSES: AtomicBool = AtomicBool::new(false);
    std::thread::spawn(|| CLOSES.store(std::io::stdin().lines().next().is_some(), Relaxed));
    let (table, role) = (timetable(), member.map_or(Role::default(), |it| Role::member(it, 1, ms(300))));
    let publisher = Publisher::open_as(&Config::load()?, feed, role)?;
    let bytes = |tick| {
        let mut bytes = payload(tick);
        bytes[8..16].fill(0);
        bytes
    };
    let change = |id, number, key: usize, value| match (member, value) {
        (None, 0) => publisher.delete(id, &key.to_string()).map(drop),
        (None, _) => publisher.put(id, &key.to_string(), &bytes(value)).map(drop),
        (_, 0) => publisher.numbered(number).delete(id, &key.to_string()),
        _ => publisher.numbered(number).put(id, &key.to_string(), &bytes(value)),
    };
    let declare = |it: &Tick| {
        (publisher.declare(&topic("m", feed, it)).unwrap(), publisher.declare_state(&topic("s", feed, it)).unwrap())
    };
    let (first, mut open) = (now(), BTreeMap::new());
    member.map_or(Ok(()), |_| publisher.resume_after(first * NUMBERS - 1))?;
    let go_to = |number: u64| member.map_or(Ok(()), |_| publisher.skip_to(number - 1)).map(|()| number);
    let living = table[..first as usize].iter().filter(|it| it.ends_at + u64::from(member.is_some()) > first);
    for it in BTreeMap::from_iter(living.map(|it| (it.life, it))).into_values() {
        let (_, state) = *open.entry((it.ends_at, it.life)).or_insert_with(|| declare(it));
        for (key, &value) in it.after.iter().enumerate().filter(|it| *it.1 > 0) {
            change(state, first * NUMBERS - 1, key, value)?;
        }
    }
    publisher.mark_complete();
    for (tick, it) in (first..).zip(&table[first as usize..]).take_while(|_| !CLOSES.load(Relaxed)) {
        while now() < tick {
            publisher.alive()?;
            sleep(ms(2));
        }
        while let Some(ended) = open.first_entry().filter(|it| it.key().0 <= tick) {
            let ((_, (line, _)), (plain, state)) = ended.remove_entry();
            for (number, id) in (tick * NUMBERS + 2 * line..).zip([plain, state]) {
                if member.is_some() { publisher.numbered(go_to(number)?).retire(id) } else { publisher.retire(id) }?;
            }
        }
        let (plain, state) = *open.entry((it.ends_at, it.life)).or_insert_with(|| declare(it));
        match member {
            None => drop(publisher.publish(plain, &payload(tick))?),
            _ => publisher.numbered(go_to((tick + 1) * NUMBERS - 2)?).publish(plain, &bytes(tick))?,
        }
        change(state, (tick + 1) * NUMBERS - 1, it.key, it.after[it.key])?;
    }
    publisher.close().map(drop)
}

/// What every desk has: its moods, and the record from which a wrong is explained.
struct Desk {
    table: Vec<Tick>,
    dice: Dice,
    calm_from: u64,
    mood_until: u64,
    handling: Duration,
    recent: VecDeque<(u64, String)>,
    told: HashSet<String>,
    count: u64,
}

impl Desk {
    fn is_over(&self) -> bool {
        now() > self.calm_from + setting("CALM_MS")
    }

    /// Says whether to change a subscription now.
    fn change_mood(&mut self) -> bool {
        if now() > self.calm_from || setting("CONTROL") == 1 {
            self.handling = Duration::ZERO;
        } else if now() > self.mood_until {
            let away = self.dice.pick(&[0, 0, 0, 0, 0, 0, 0, 30, 300, 1200, setting("AWAY_MS")]);
            sleep(ms(away.min(self.calm_from.saturating_sub(now()))));
            self.handling = Duration::from_micros(self.dice.pick(&[0, 0, 0, 0, 300, 3000, 40_000]));
            self.mood_until = now() + self.dice.pick(&[0, 5, 50, 300, 1000, 2000]);
            return true;
        }
        false
    }

    fn note(&mut self, text: String) {
        self.count += 1;
        self.recent.push_back((now(), text));
        self.recent.drain(..self.recent.len().saturating_sub(60_000));
    }

    fn wrong(&mut self, kind: &str, topic: &str, detail: String) {
        let kind = format!("{kind} ({})", topic.split('.').nth(1).unwrap_or(""));
        if self.told.insert(kind.clone()) {
            let about = self
                .recent
                .iter()
                .rev()
                .filter(|it| it.1.contains(topic) || !it.1.contains('.') || it.1.starts_with('!'));
            let lines = Vec::from_iter(about.take(14).map(|it| format!("    {} {}", it.0, it.1)));
            let lines = Vec::from_iter(lines.into_iter().rev()).join("\n");
            let story = format!("at {} {topic} {detail}\n{lines}", now());
            println!("{{\"what\": \"wrong\", \"kind\": {kind:?}, \"story\": {story:?}}}");
        }
    }
}

/// Waits as an edge-triggered loop does. A subscriber has a timer at least once a second.
fn edges(of: &impl AsRawFd) -> impl Fn(&mut Desk) + 'static {
    let epoll = unsafe { epoll_create1(0) };
    unsafe { epoll_ctl(epoll, 1, of.as_raw_fd(), &mut EpollEvent(1 | 1 << 31, 0)) };
    move |desk| {
        if unsafe { epoll_wait(epoll, &mut EpollEvent(0, 0), 1, 2500) } == 0 {
            desk.wrong("no edge", "", String::new());
        }
    }
}

#[derive(Default)]
struct Messages {
    /// By epoch and topic: the last tick and number, and whether the next must follow on.
    last: HashMap<(u64, String), (u64, u64, bool)>,
    behind: HashSet<String>,
    epochs: HashSet<u64>,
    /// These topics are subscribed to throughout.
    kept: String,
    /// Each subscription's pattern, call, rewind and end.
    spans: HashMap<SubscriptionId, (String, u64, u64, u64)>,
    losses: HashMap<(u64, String), Vec<std::ops::RangeInclusive<u64>>>,
}

impl Messages {
    fn take(&mut self, desk: &mut Desk, event: Event<'_>, at: u64) {
        desk.note(match event {
            Event::Message(it) => {
                format!("{} {:?} {:?} tick {} {:?}", it.topic, it.source.epoch, it.seq, word(it.payload), it.age)
            }
            _ => format!("{event:?}"),
        });
        match event {
            Event::Message(mut it) => {
                it.seq = own_number(&desk.table, it.topic, it.seq);
                let (tick, sent) = (word(it.payload), word(&it.payload[8..]));
                if topic("m", it.source.publisher, &desk.table[tick as usize]) != it.topic {
                    desk.wrong("wrong name", it.topic, String::new());
                }
                if !self.epochs.contains(&it.source.epoch.0) {
                    desk.wrong("outside its epoch", it.topic, String::new());
                }
                self.judge_what_is_owed(desk, it);
                let is_kept = it.topic.starts_with(&self.kept);
                if is_kept
                    && !self.behind.contains(it.topic)
                    && at > (sent + 350).max(if sent == 0 { tick + LATE_MS } else { 0 })
                {
                    desk.wrong("old with no Behind", it.topic, String::new());
                }
                match self.last.insert((it.source.epoch.0, it.topic.into()), (tick, it.seq.0, is_kept)) {
                    Some((before, seq, _)) if before >= tick || (is_kept && seq >= it.seq.0) => {
                        desk.wrong("repeat", it.topic, String::new())
                    }
                    Some((_, seq, true)) if seq + 1 != it.seq.0 => desk.wrong("silent gap", it.topic, String::new()),
                    _ => {}
                }
            }
            Event::Loss(mut it) => {
                it.first = Seq(own_number(&desk.table, it.stream, Seq(it.first.0 - 1)).0 + 1);
                it.last = it.last.map(|last| own_number(&desk.table, it.stream, last));
                let range = it.first.0..=it.last.map_or(u64::MAX, |it| it.0);
                self.losses.entry((it.source.epoch.0, it.stream.into())).or_default().push(range);
                if let Some(last) =
                    self.last.get_mut(&(it.source.epoch.0, it.stream.into())).filter(|_| it.cause != Cause::Overtaken)
                {
                    if last.2 && it.first.0 != last.1 + 1 {
                        desk.wrong("misplaced loss", it.stream, String::new());
                    }
                    *last = (0, it.last.map_or(0, |it| it.0), last.2 && it.last.is_some());
                }
            }
            Event::Retired(it) => {
                if let Some((tick @ 1.., _, true)) = self.last.remove(&(it.source.epoch.0, it.topic.into()))
                    && desk.table[tick as usize].next != desk.table[tick as usize].ends_at
                {
                    desk.wrong("retired early", it.topic, String::new());
                }
            }
            Event::NewEpoch(it) if !self.epochs.insert(it.epoch.0) => desk.wrong("announced twice", "", String::new()),
            Event::Closed(it) => {
                self.last.retain(|key, _| key.0 != it.epoch.0);
                self.epochs.remove(&it.epoch.0);
            }
            Event::Behind(it) => drop(self.behind.insert(it.topic.into())),
            Event::Current(it) => drop(self.behind.remove(it.topic)),
            _ => {}
        }
    }

    fn judge_what_is_owed(&self, desk: &mut Desk, it: Message<'_>) {
        let (tick, sent, key) = (word(it.payload), word(&it.payload[8..]), (it.source.epoch.0, it.topic.to_owned()));
        let (spans, previous) =
            (self.spans.values().filter(|span| matches(&span.0, it.topic)), desk.table[tick as usize].previous);
        if !spans
            .clone()
            .any(|&(_, from, rewind, to)| tick.max(sent) + rewind + LATE_MS > from && tick.max(sent) < to + 20)
        {
            desk.wrong("never asked for", it.topic, String::new());
        }
        let is_owed =
            it.seq.0 > 1 && spans.clone().any(|&(_, from, _, to)| previous > from + 20 && previous + 300 < to);
        let is_named = self.losses.get(&key).is_some_and(|all| all.iter().any(|range| range.contains(&(it.seq.0 - 1))));
        if is_owed
            && !is_named
            && previous > 5000
            && self.last.get(&key).is_none_or(|last| ![0, previous].contains(&last.0))
        {
            desk.wrong("an owed message is skipped", it.topic, format!("tick {previous}"));
        }
    }

    fn look(&self, desk: &mut Desk, at: u64) {
        for ((_, topic), &(tick, _, is_kept)) in &self.last {
            if is_kept && tick > 0 && at > desk.table[tick as usize].next + LATE_MS && !self.behind.contains(topic) {
                let has_later = self.last.iter().any(|it| it.0.1 == *topic && (it.1.0 > tick || it.1.0 == 0));
                if !has_later {
                    desk.wrong("frozen with no Behind", topic, format!("since {tick}"));
                }
            }
        }
    }
}

fn subscribe(desk: &mut Desk, uses_edges: bool) -> Result<()> {
    let mut subscriber = Subscriber::open(&Config::load()?)?;
    let mut judge = Messages { kept: format!("m.{}.", desk.dice.pick(&FEEDS)), ..Messages::default() };
    let pattern = format!("{}>", judge.kept);
    judge.spans.insert(subscriber.subscribe(&pattern)?, (pattern, now(), 0, TICKS));
    let (fd, mut others) = (subscriber.as_raw_fd(), Vec::new());
    let wait = edges(&fd);
    while !desk.is_over() {
        if desk.change_mood() {
            let (pattern, span) = (desk.dice.pattern("m"), ms(desk.dice.pick(&[20, 200, 3000])));
            match desk.dice.below(3 + others.len() as u64 * 2) {
                0 => others.push(subscriber.subscribe(&pattern)?),
                1 => others.push(subscriber.subscribe_from(&pattern, span)?),
                2 => others.push(subscriber.subscribe_within(&pattern, span)?),
                which => {
                    let id = others.remove((which as usize - 3) / 2);
                    subscriber.unsubscribe(id)?;
                    judge.spans.entry(id).and_modify(|it| it.3 = now());
                }
            }
            if let Some(&id) = others.last() {
                judge.spans.entry(id).or_insert((pattern.clone(), now(), span.as_millis() as u64, TICKS));
            }
            desk.note(format!("! {pattern} {span:?}, now {others:?}"));
        }
        let (limit, most) =
            (desk.dice.pick(&[1, 7, 300, usize::MAX]), desk.dice.pick(&[0, 1, 20, usize::MAX, usize::MAX]));
        let (at, batch) = (now(), subscriber.poll_at_most(limit, ms(if uses_edges { 0 } else { 20 }))?);
        if batch.is_empty() {
            judge.look(desk, at);
            uses_edges.then(|| wait(desk));
            continue;
        }
        let events: Box<dyn Iterator<Item = Event<'_>>> =
            if desk.dice.below(4) == 0 { Box::new(batch.all_at_once().take(20)) } else { Box::new(batch) };
        let mut at = now();
        for event in events.take(most) {
            judge.take(desk, event, at);
            sleep(desk.handling);
            at = now();
        }
    }
    if let Some(topic) = judge
        .behind
        .iter()
        .find(|it| it.starts_with(&judge.kept) && subscriber.freshness(it).is_none_or(|it| it.lag > ms(STUCK_MS)))
    {
        desk.wrong("behind for good", topic, format!("{:?}", subscriber.freshness(topic)));
    }
    Ok(())
}

#[derive(Default)]
struct Picture {
    keys: Keys,
    seq: Option<u64>,
    is_stale: bool,
    live_at: u64,
}

#[derive(Default)]
struct Pictures {
    all: HashMap<(WatchId, String), Picture>,
    synced: HashSet<WatchId>,
    /// Until when each picture of a topic was true.
    truth: HashMap<(String, Keys), u64>,
    looked_at: u64,
    removed: HashSet<String>,
    may_forget: bool,
}

impl Pictures {
    fn take(&mut self, desk: &mut Desk, update: Update<'_>) {
        let (origin, text) = match update {
            Update::Put { origin, key, value, seq } => (origin, format!("put {key}={} {seq:?}", word(value))),
            Update::Delete { origin, key, seq } => (origin, format!("delete {key} {seq:?}")),
            Update::InStep { origin, seq } => (origin, format!("in step {seq:?}")),
            Update::OutOfDate { origin, cause } => (origin, format!("out of date {cause:?}")),
            Update::Removed { origin } => (origin, "removed".into()),
            Update::Stale { origin } => (origin, "stale".into()),
            Update::Fresh { origin } => (origin, "fresh".into()),
            _ => {
                match update {
                    Update::Synced { watch, .. } => drop(self.synced.insert(watch)),
                    Update::Unsynced { watch } => drop(self.synced.remove(&watch)),
                    _ => {}
                }
                return desk.note(format!("{update:?}"));
            }
        };
        let name = format!("{} {:?}", origin.topic, origin.watch);
        desk.note(format!("{name} {:?} {text}", origin.epoch));
        if self.removed.contains(&name) && !origin.topic.starts_with("s.q") {
            desk.wrong("news after Removed", &name, String::new());
        }
        self.removed.extend(matches!(update, Update::Removed { .. }).then(|| name.clone()).filter(|_| {
            self.truth.get(&(origin.topic.into(), Keys::default())).is_some_and(|&end| end < now()) && !self.may_forget
        }));
        let picture = self.all.entry((origin.watch, origin.topic.into())).or_default();
        if picture.seq.is_some() && !picture.is_stale {
            picture.live_at = now();
        }
        let mut change = |key: &str, value, seq: Option<Seq>| {
            let seq = seq.map(|it| own_number(&desk.table, origin.topic, it));
            picture.keys[key.parse::<usize>().unwrap()] = value;
            if seq.is_some_and(|it| picture.seq != Some(it.0 - 1)) {
                desk.wrong("change out of turn", &name, String::new());
            }
            picture.seq = seq.map(|it| it.0);
        };
        match update {
            Update::Put { key, value, seq, .. } => change(key, word(value), seq),
            Update::Delete { key, seq, .. } => change(key, 0, seq),
            Update::InStep { seq, .. } => picture.seq = Some(own_number(&desk.table, origin.topic, seq).0),
            Update::OutOfDate { .. } => picture.seq = None,
            Update::Removed { .. } => {
                if picture.keys != Keys::default() {
                    desk.wrong("removed with keys", &name, String::new());
                }
                return drop(self.all.remove(&(origin.watch, origin.topic.into())));
            }
            _ => picture.is_stale = matches!(update, Update::Stale { .. }),
        }
        if picture.seq.is_some() && !self.truth.contains_key(&(origin.topic.into(), picture.keys)) {
            desk.wrong("a picture that never was", &name, format!("{:?}", picture.keys));
        }
    }

    fn look(&mut self, desk: &mut Desk, at: u64) {
        if std::mem::replace(&mut self.looked_at, at / 20) == at / 20 {
            return;
        }
        for ((watch, topic), it) in self.all.iter().filter(|it| it.1.seq.is_some() && !it.1.is_stale) {
            if let Some(until) = self.truth.get(&(topic.clone(), it.keys)).filter(|&&until| until + LATE_MS < at) {
                desk.wrong("old picture with no Stale", &format!("{topic} {watch:?}"), format!("true until {until}"));
            }
        }
    }

    /// All that waited has been read.
    fn count(&self, desk: &mut Desk, at: u64, (id, pattern): &(WatchId, String), status: Status) {
        let settled = desk.table[at.saturating_sub(LATE_MS + 30) as usize..].iter().take(30);
        let living = settled.filter(|it| status.is_complete && status.is_fresh && it.ends_at > now() + 50);
        for topic in Vec::from_iter(living.flat_map(|it| status.publishers.iter().map(|feed| topic("s", feed, it)))) {
            if at > 2 * LATE_MS && matches(pattern, &topic) && !self.all.contains_key(&(*id, topic.clone())) {
                desk.wrong("complete and fresh without a topic", &format!("{topic} {id:?}"), format!("{status:?}"));
            }
        }
    }

    /// Judges the live entries of a look-up.
    fn look_up(&self, desk: &mut Desk, at: u64, entries: Vec<(String, String, u64)>) {
        let mut all = HashMap::<String, Keys>::new();
        for (topic, key, value) in entries {
            all.entry(topic).or_default()[key.parse::<usize>().unwrap()] = value;
        }
        for it in all {
            if self.truth.get(&it).is_none_or(|until| until + LATE_MS < at) {
                desk.wrong("old entries are live", &it.0, format!("{:?} true until {:?}", it.1, self.truth.get(&it)));
            }
        }
    }
}

enum Reader {
    Watcher(Box<Watcher>),
    Map(LiveMap),
}

macro_rules! either {
    ($reader:expr, $($call:tt)*) => {
        match &mut $reader {
            Reader::Watcher(it) => it.$($call)*,
            Reader::Map(it) => it.$($call)*,
        }
    };
}

fn watch(desk: &mut Desk, kind: &str) -> Result<()> {
    let mut truth = HashMap::new();
    for (feed, it) in FEEDS.iter().flat_map(|feed| desk.table.iter().map(move |it| (feed, it))) {
        truth.extend([
            ((topic("s", feed, it), it.after), it.next),
            ((topic("s", feed, it), Keys::default()), it.ends_at),
        ]);
    }
    let mut judge = Pictures { truth, may_forget: desk.dice.below(3) == 0, ..Pictures::default() };
    let config = Config::load()?;
    let mut reader = if kind == "map" {
        Reader::Map(LiveMap::open(&config)?)
    } else {
        Reader::Watcher(Watcher::open(&config)?.into())
    };
    let fd = if let Reader::Watcher(it) = &reader { it.as_raw_fd() } else { 0 };
    let (wait, mut watches) = (edges(&fd), vec![(either!(reader, watch("s.*.*.*"))?, "s.*.*.*".to_owned())]);
    while !desk.is_over() {
        if desk.change_mood() {
            let at = now();
            let entries = either!(
                reader,
                entries(">")
                    .into_iter()
                    .filter(|it| it.is_live)
                    .map(|it| (it.topic.to_string(), it.key.to_string(), word(&it.value)))
                    .collect()
            );
            judge.look_up(desk, at, entries);
            let pattern = desk.dice.pattern("s");
            let feeds = Vec::from_iter(FEEDS.into_iter().filter(|it| [*it, "*"].contains(&&pattern[2..3])));
            let which = desk.dice.below(1 + watches.len() as u64 * 2);
            match which {
                0 => watches.push((either!(reader, watch(&pattern))?, pattern)),
                1 => watches.push((either!(reader, watch_expecting(&pattern, &feeds))?, pattern)),
                2 if judge.may_forget => either!(reader, forget(feeds[0])),
                _ => {
                    let (id, _) = watches.remove(desk.dice.below(watches.len() as u64) as usize);
                    either!(reader, unwatch(id));
                    judge.all.retain(|it, _| it.0 != id);
                }
            }
            desk.note(format!("! call {which} {feeds:?}, now {watches:?}"));
        }
        let (mut at, most) = (now(), desk.dice.pick(&[1, 20, usize::MAX, usize::MAX]));
        let chosen = watches.get(desk.dice.below(20) as usize).map(|it| (it, either!(reader, status(it.0)).unwrap()));
        match &mut reader {
            Reader::Map(map) => {
                map.changes(ms(20)).iter().for_each(|it| judge.take(desk, it));
                judge.look(desk, at);
                chosen.into_iter().for_each(|(watch, status)| judge.count(desk, at, watch, status));
                sleep(desk.handling * 10);
            }
            Reader::Watcher(watcher) => {
                let mut is_empty = true;
                for update in watcher.poll(ms(if kind == "watcher" { 20 } else { 0 }))?.take(most) {
                    if !matches!(update, Update::Stale { .. } | Update::Fresh { .. }) {
                        judge.look(desk, at);
                    }
                    judge.take(desk, update);
                    sleep(desk.handling);
                    (at, is_empty) = (now(), false);
                }
                if is_empty {
                    judge.look(desk, at);
                    chosen.into_iter().for_each(|(watch, status)| judge.count(desk, at, watch, status));
                    (kind != "watcher").then(|| wait(desk));
                }
            }
        }
    }
    for (id, pattern) in watches {
        let status = either!(reader, status(id)).unwrap();
        if !judge.synced.contains(&id) {
            desk.wrong("never synced", "-", format!("{id:?} {status:?}"));
        }
        for (feed, line) in FEEDS.into_iter().flat_map(|feed| ["0", "2", "4", "6", "8"].map(|line| (feed, line))) {
            let topic = format!("s.{feed}.{line}.0");
            let is_live = judge
                .all
                .get(&(id, topic.clone()))
                .is_some_and(|it| (it.seq.is_some() && !it.is_stale) || it.live_at + STUCK_MS > now());
            if [feed, "*"].contains(&&pattern[2..3]) && [line, "*"].contains(&&pattern[4..5]) && !is_live {
                desk.wrong("never live again", &format!("{topic} {id:?}"), format!("{status:?}"));
            }
        }
    }
    for ((id, topic), it) in &judge.all {
        if judge.truth.get(&(topic.clone(), it.keys)).is_some_and(|until| until + STUCK_MS < now()) {
            desk.wrong("left on the screen", &format!("{topic} {id:?}"), format!("{:?}", it.keys));
        }
    }
    Ok(())
}

fn main() -> Result<()> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    if FEEDS.contains(&&*arguments[0]) {
        return publish(&arguments[0], arguments.get(1).map(String::as_str));
    }
    let (mood_until, handling, recent, told, count) = Default::default();
    let (table, dice, calm_from) = (timetable(), Dice(arguments[1].parse().unwrap()), setting("FAULTS_MS"));
    let desk = &mut Desk { table, dice, calm_from, mood_until, handling, recent, told, count };
    match &*arguments[0] {
        kind @ ("subscriber" | "edge-subscriber") => subscribe(desk, kind != "subscriber")?,
        kind => watch(desk, kind)?,
    }
    println!("{{\"what\": \"done\", \"count\": {}}}", desk.count);
    Ok(())
}
