//! The other lives that a publisher hears, and those that it has seen end.
//!
//! A subscriber cannot know of a life that does not reach it, and cannot tell one that has died unasked from a recording.
//! So publishers greet each other as subscribers do, and tell of those that have answered.

use std::collections::{BTreeMap, VecDeque};
use std::net::{Ipv4Addr, SocketAddrV4};
use std::ops::Bound;
use std::time::Duration;

use compact_str::CompactString;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha12Rng;
use xxhash_rust::xxh3::xxh3_64;

use super::Reply;
use super::silences::Silences;
use crate::budget::Budget;
use crate::lans::Lans;
use crate::scope::Scope;
use crate::settings::{HEARTBEAT_INTERVAL, LEAST_CLOSE_LINGER};
use crate::time::ms;
use crate::wire::{
    Body, End, Ends, Heartbeat, Hello, KeptState, LastEnd, List, Recall, Sighting, Tag, Welcome, Writer,
};
use crate::{Epoch, Instant, Purpose, Transmit, topic};

/// In a full table, a newcomer takes the place of one that has not answered, or else is passed over.
const MAX_LIVES: usize = 512;

/// Beyond this many the oldest are forgotten.
const MAX_ENDS: usize = 4096;

/// A life that has been unheard for so long is asked, which is all that shows one whose multicast does not come.
const ASK_AFTER: Duration = ms(150);
/// It must also have missed so many of our own beats, which are rare if cores are short.
const ASK_AFTER_BEATS: u8 = 3;
const ASK_EVERY: Duration = ms(90);
const MOST_UNANSWERED: u8 = 8;

/// So many hellos in each beat go before the answers that wait.
const HELLOS_AHEAD: usize = 4;

/// Any heartbeat may have a forged source.
const FIRST_HELLOS_PER_SECOND: u32 = 200;
const FIRST_HELLOS_AT_ONCE: u32 = 128;

/// A longer round trip is more likely a pause of our own.
const LONGEST_ROUND_TRIP: Duration = ms(200);

/// Two clocks drift apart by under 30 ms in this time. Then a life is asked again.
const PROOF_LASTS: Duration = Duration::from_secs(60);

/// A life is named only this soon after it was last heard, and for as long again as it takes to ask one that answers.
const FRESH_FOR: Duration = ms(100);
const ASKING_TAKES: Duration = ms(200);

/// One that nobody has named for so long may be unheard, and greets its neighbours in turn by unicast.
const UNNAMED_FOR: Duration = ms(500);

/// A publisher that is older than this names one that is younger in its next heartbeat, out of turn.
const NEWBORN_FOR: Duration = ms(1000);

#[derive(Debug)]
struct Life {
    name: CompactString,
    scope: Scope,
    address: SocketAddrV4,
    /// Where it is heard from on each of two LANs. A subscriber may be on either alone.
    aliases: Option<[SocketAddrV4; 2]>,
    nonce: Tag,
    /// It had uptime `.1` by `.0` of ours, as its last answer shows.
    proof: Option<(Instant, Duration)>,
    /// Its latest uptime, and when it had that. Without a proof, when that was read.
    uptime: Duration,
    alive_at: Instant,
    /// Once it has closed, the uptimes at which it did so and at which it will leave.
    closing: Option<(Duration, Duration)>,
    state_topics: u32,
    /// By its latest heartbeat, as desks count it.
    keeps_state: bool,
    /// As in its latest heartbeat.
    extra_interval: Duration,
    is_member: bool,
    asked_at: Option<Instant>,
    /// That hello has yet to be sent.
    is_hello_due: bool,
    unanswered: u8,
    /// It was met as a newborn, and has yet to be named.
    is_news: bool,
    /// How many of our own have gone since we last read a sign of life, however old that seemed.
    missed_beats: u8,
    /// Present from when it is asked for being unheard, until it is heard. It may have been alive until then.
    unheard_until: Option<Instant>,
}

#[derive(Debug, Clone)]
struct Ended {
    epoch: Epoch,
    name: CompactString,
    scope: Scope,
    is_member: bool,
    gone_by: Duration,
    lived: Duration,
    lingered: Duration,
    state_topics: u32,
    /// It has answered again since, or has been given a later end.
    is_withdrawn: bool,
}

#[derive(Debug)]
pub struct Witness {
    epoch: Epoch,
    born_at: Instant,
    lives: BTreeMap<Epoch, Life>,
    ends: VecDeque<Ended>,
    forgotten_ends: u64,
    silences: Silences,
    hellos_due: VecDeque<Epoch>,
    hellos_in_beat: usize,
    first_hellos: Budget,
    /// How many of the lives that it has not given up have answered and have topics of state, as of the last review.
    pub keepers: u16,
    /// How many of them have answered from its own host and are open, as of the same review.
    pub others_on_host: u16,
    /// Where its own heartbeats come from.
    host: Option<Ipv4Addr>,
    last_named: Epoch,
    last_greeted: Epoch,
    named_at: Instant,
    rng: ChaCha12Rng,
}

impl Witness {
    pub fn new(now: Instant, epoch: Epoch, seed: [u8; 32]) -> Self {
        Self {
            epoch,
            born_at: now,
            lives: BTreeMap::new(),
            ends: VecDeque::new(),
            forgotten_ends: 0,
            silences: Silences::default(),
            hellos_due: VecDeque::new(),
            hellos_in_beat: 0,
            first_hellos: Budget::new(FIRST_HELLOS_PER_SECOND, FIRST_HELLOS_AT_ONCE),
            keepers: 0,
            others_on_host: 0,
            host: None,
            last_named: epoch,
            last_greeted: epoch,
            named_at: now,
            rng: ChaCha12Rng::from_seed(seed),
        }
    }

    /// Takes in a heartbeat or greeting of this bus.
    pub fn hear(&mut self, now: Instant, from: SocketAddrV4, epoch: Epoch, beat: &Heartbeat<'_>) {
        if beat.sighting.is_some_and(|it| it.epoch.0 == self.epoch.0 && it.has_answered) {
            self.named_at = now;
        }
        if epoch == self.epoch {
            self.host = Some(*from.ip());
            return;
        }
        if !self.lives.contains_key(&epoch) && !self.meet(now, from, epoch, beat) {
            return;
        }
        let Some(life) = self.lives.get_mut(&epoch) else { return };
        life.closing = life.closing.or(beat.closed_at.zip(beat.leaving_in.map(|left| beat.uptime + left)));
        life.scope.learn(beat.scope);
        life.is_member = beat.member_pledge().is_some();
        life.state_topics = life.state_topics.max(beat.state_topics());
        if beat.uptime >= life.uptime {
            (life.keeps_state, life.extra_interval) = (beat.state_topics() > 0, beat.extra_interval());
        }
        if beat.uptime > life.uptime {
            life.hear(now, beat.uptime);
            if life.proof.is_none() {
                life.address = from;
            }
        }
        // One that has been held up has yet to answer what waited meanwhile.
        let is_lost = |at| now - at >= ASK_EVERY / 4 + beat.stopped_for.unwrap_or_default().min(UNNAMED_FOR) * 4;
        let may_ask = life.proof.is_none() && !life.is_hello_due && life.asked_at.is_none_or(is_lost);
        if may_ask && life.unanswered < MOST_UNANSWERED && self.first_hellos.try_spend(now) {
            self.hellos_due.push_back(life.ask(now, epoch));
        }
    }

    pub fn hear_welcome(&mut self, now: Instant, epoch: Epoch, welcome: &Welcome) {
        let asked_at = Instant::from_nanos(welcome.stamp.0);
        let Some(life) = self.lives.get_mut(&epoch).filter(|it| it.nonce == welcome.nonce) else { return };
        let answered_by = now.min(asked_at + LONGEST_ROUND_TRIP);
        let is_new = life.proof.replace((answered_by, welcome.uptime)).is_none();
        life.hear(now, life.uptime.max(welcome.uptime));
        (life.nonce, life.unanswered) = (Tag(self.rng.random()), 0);
        if is_new {
            self.ends.iter_mut().filter(|end| end.epoch == epoch).for_each(|end| end.is_withdrawn = true);
            self.silences.end(epoch);
            for replaced in self.silences.hear_successor(&life.name, life.address) {
                self.put_off_end(replaced, answered_by - welcome.uptime);
            }
        }
    }

    pub fn has_ports_to_check(&self) -> bool {
        !self.silences.is_empty()
    }

    pub fn poll_port_check(&mut self, now: Instant, buffer: &mut [u8]) -> Option<Transmit> {
        let (epoch, address) = self.silences.poll_check(now)?;
        Some(write_hello(now, (epoch, address), Tag(0), buffer))
    }

    pub fn hear_closed_port(&mut self, now: Instant, address: SocketAddrV4) {
        for (epoch, until) in self.silences.hear_refusal(now, address) {
            self.put_off_end(epoch, until);
        }
    }

    /// A life may have gone on unheard until this time. If its end has been told already, it is told again.
    fn put_off_end(&mut self, epoch: Epoch, until: Instant) {
        if let Some(life) = self.lives.get_mut(&epoch).filter(|it| it.proof.is_some()) {
            return life.unheard_until = life.unheard_until.map(|it| it.max(until));
        }
        let gone_by = until - self.born_at;
        if let Some(end) = self.ends.iter_mut().rfind(|it| it.epoch == epoch).filter(|it| it.gone_by < gone_by) {
            let later = Ended { gone_by, lived: end.lived + (gone_by - end.gone_by), ..end.clone() };
            end.is_withdrawn = true;
            self.ends.push_back(later);
        }
    }

    pub fn note_addresses(&mut self, lans: &Lans) {
        self.lives.values_mut().for_each(|life| life.aliases = life.proof.and(lans.heard_from(life.address)));
    }

    /// Once for each beat. Returns a neighbour that should be sent a greeting.
    pub fn review(&mut self, now: Instant) -> Option<SocketAddrV4> {
        self.hellos_in_beat = 0;
        self.lives.retain(|&epoch, life| {
            life.missed_beats = life.missed_beats.saturating_add(1);
            if life.is_hello_due {
                return true;
            }
            let is_heard = now - life.alive_at < ASK_AFTER + life.extra_interval || life.missed_beats < ASK_AFTER_BEATS;
            if is_heard {
                if life.unheard_until.take().is_some() {
                    self.silences.end(epoch);
                }
                let is_idle = life.asked_at.is_none_or(|at| now - at > UNNAMED_FOR * 2);
                if is_idle && life.proof.is_some_and(|(at, _)| now - at > PROOF_LASTS) {
                    self.hellos_due.push_back(life.ask(now, epoch));
                }
                // One that has never answered is asked again now and then, for as long as it is heard.
                life.unanswered = if life.proof.is_some() || is_idle { 0 } else { life.unanswered };
                return true;
            }
            if life.proof.is_none() || life.asked_at.is_some_and(|at| now - at < ASK_EVERY) {
                return now - life.alive_at < UNNAMED_FOR * 2 || life.proof.is_some();
            }
            let has_left = life.closing.is_some_and(|(_, leaves_at)| life.uptime + ASK_AFTER > leaves_at);
            if has_left || life.unanswered >= MOST_UNANSWERED {
                self.ends.push_back(life.end(epoch, self.born_at));
                return false;
            }
            if life.closing.is_none() && life.unheard_until.is_none() {
                life.unheard_until = Some(life.alive_at);
                self.silences.begin(epoch, &life.name, life.address, life.alive_at);
            }
            self.hellos_due.push_back(life.ask(now, epoch));
            true
        });
        // One that has lost a few heartbeats on their way here still counts.
        let proven = self.lives.values().filter(|it| it.proof.is_some() && it.is_staying());
        let is_open_here = |it: &&Life| it.closing.is_none() && Some(*it.address.ip()) == self.host;
        self.others_on_host = proven.clone().filter(is_open_here).count() as u16;
        self.keepers = proven.filter(|it| it.keeps_state).count() as u16;
        let excess = self.ends.len().saturating_sub(MAX_ENDS);
        self.forgotten_ends += self.ends.drain(..excess).count() as u64;
        let is_passed_over = self.named_at == self.born_at
            && now - self.born_at > HEARTBEAT_INTERVAL
            && self.lives.values().any(|life| life.uptime >= NEWBORN_FOR + (now - self.born_at));
        if now - self.named_at < UNNAMED_FOR && !is_passed_over {
            return None;
        }
        let (epoch, life) = in_turn(&self.lives, self.last_greeted).find(|(_, life)| life.proof.is_some())?;
        self.last_greeted = epoch;
        Some(life.address)
    }

    /// Moves on to the life for our next heartbeat to name.
    pub fn name_next(&mut self, now: Instant) -> Option<Epoch> {
        if let Some((&epoch, life)) = self.lives.iter_mut().find(|(_, it)| it.is_news && it.proof.is_some()) {
            life.is_news = false;
            if life.is_worth_naming(now) {
                return Some(epoch);
            }
        }
        let (epoch, _) = in_turn(&self.lives, self.last_named).find(|(_, it)| it.is_worth_naming(now))?;
        self.last_named = epoch;
        Some(epoch)
    }

    pub fn sighting(&self, now: Instant, epoch: Epoch) -> Option<Sighting<'_>> {
        let life = self.lives.get(&epoch)?;
        let state = life.proof.and(kept_state(&life.name, life.state_topics));
        Some(Sighting {
            epoch: Tag(epoch.0),
            // By lot, since turns could fall in step with a subscriber's knocks.
            address: life.aliases.map_or(life.address, |it| it[xxh3_64(&now.as_nanos().to_le_bytes()) as usize % 2]),
            unheard_for: now - life.alive_at,
            state,
            has_answered: life.proof.is_some(),
        })
    }

    pub fn scope_of(&self, epoch: Epoch) -> Option<&str> {
        self.lives.get(&epoch)?.scope.to_wire()
    }

    pub fn has_answered(&self, epoch: Epoch) -> bool {
        self.lives.get(&epoch).is_some_and(|life| life.proof.is_some())
    }

    pub fn last_end(&self) -> Option<LastEnd<'_>> {
        let count = self.forgotten_ends + self.ends.len() as u64;
        let end = self.ends.back()?;
        let state = kept_state(&end.name, end.state_topics);
        Some(LastEnd { count, epoch: Tag(end.epoch.0), gone_by: end.gone_by, state })
    }

    /// An answer of at most so many bytes.
    pub fn recall(&self, recall: &Recall, max_bytes: usize) -> Reply {
        let mut lives = vec![0; max_bytes - Ends::HEADER_BYTES];
        let (mut writer, mut until) = (Writer::new(&mut lives), recall.first.max(self.forgotten_ends));
        for it in self.ends.iter().skip((until - self.forgotten_ends).try_into().unwrap_or(usize::MAX)) {
            let Ended { epoch: Epoch(epoch), gone_by, lived, lingered, state_topics, .. } = *it;
            let (name, scope) = (it.name.as_str(), it.scope.to_wire());
            let end =
                End { epoch: Tag(epoch), name, scope, is_member: it.is_member, gone_by, lived, lingered, state_topics };
            if !it.is_withdrawn && gone_by >= recall.since && !writer.try_put(&end) {
                break;
            }
            until += 1;
        }
        let (len, mut datagram) = (writer.finish(), vec![0; max_bytes]);
        let ends = Ends { token: recall.token, first: recall.first, until, lives: List::new(&lives[..len]) };
        let len = Body::Ends(ends).start(self.epoch, &mut datagram).finish();
        datagram.truncate(len);
        Reply::Written(datagram)
    }

    pub fn is_due(&self) -> bool {
        !self.hellos_due.is_empty()
    }

    /// Whether its next hello goes before the answers that wait. Publishers that only asked each other would never be answered.
    pub fn goes_first(&self) -> bool {
        self.hellos_in_beat < HELLOS_AHEAD
    }

    pub fn poll_transmit(&mut self, now: Instant, buffer: &mut [u8]) -> Option<Transmit> {
        let epoch = std::iter::from_fn(|| self.hellos_due.pop_front()).find(|it| self.lives.contains_key(it))?;
        let life = self.lives.get_mut(&epoch)?;
        (life.is_hello_due, self.hellos_in_beat) = (false, self.hellos_in_beat + 1);
        Some(write_hello(now, (epoch, life.address), life.nonce, buffer))
    }

    /// Says whether it has been added.
    fn meet(&mut self, now: Instant, address: SocketAddrV4, epoch: Epoch, beat: &Heartbeat<'_>) -> bool {
        if self.lives.len() == MAX_LIVES {
            // Beginning at a random place, so that a flood costs little, and pushes out no newcomer in particular.
            let unproven = in_turn(&self.lives, Epoch(self.rng.random())).find(|(_, life)| life.proof.is_none());
            unproven.map(|(epoch, _)| epoch).map(|epoch| self.lives.remove(&epoch));
        }
        let is_taken = self.lives.len() < MAX_LIVES && topic::check_name(beat.name).is_ok();
        if is_taken {
            let life = Life {
                name: beat.name.into(),
                scope: Scope::default(),
                address,
                nonce: Tag(self.rng.random()),
                aliases: None,
                proof: None,
                uptime: beat.uptime,
                alive_at: now,
                closing: None,
                state_topics: 0,
                keeps_state: false,
                extra_interval: Duration::ZERO,
                is_member: false,
                asked_at: None,
                is_hello_due: false,
                unanswered: 0,
                is_news: beat.uptime < NEWBORN_FOR && now - self.born_at >= NEWBORN_FOR,
                missed_beats: 0,
                unheard_until: None,
            };
            self.lives.insert(epoch, life);
        }
        is_taken
    }
}

impl Life {
    /// A heartbeat may have lain in our socket for any time, so it counts for when it was sent.
    fn hear(&mut self, now: Instant, uptime: Duration) {
        let sent_at = self.proof.map_or(now, |(at, proven)| at + uptime.saturating_sub(proven));
        (self.uptime, self.alive_at, self.missed_beats) = (uptime, sent_at.min(now), 0);
    }

    fn is_staying(&self) -> bool {
        self.closing.is_none_or(|(_, at)| at > self.uptime + LEAST_CLOSE_LINGER)
    }

    fn is_worth_naming(&self, now: Instant) -> bool {
        self.is_staying()
            && now - self.alive_at < if self.proof.is_some() { FRESH_FOR + ASKING_TAKES } else { FRESH_FOR }
    }

    fn ask(&mut self, now: Instant, epoch: Epoch) -> Epoch {
        (self.asked_at, self.is_hello_due, self.unanswered) = (Some(now), true, self.unanswered + 1);
        epoch
    }

    fn end(&self, epoch: Epoch, born_at: Instant) -> Ended {
        let unheard = self.unheard_until.map_or(Duration::ZERO, |until| until - self.alive_at);
        let unheard = unheard.max((HEARTBEAT_INTERVAL + self.extra_interval) * 2);
        let lived = self.uptime + unheard;
        let lingered = self.closing.map_or(Duration::ZERO, |(closed_at, _)| lived.saturating_sub(closed_at));
        let gone_by = self.alive_at + unheard - born_at;
        Ended {
            epoch,
            name: self.name.clone(),
            scope: self.scope.clone(),
            is_member: self.is_member,
            gone_by,
            lived,
            lingered,
            state_topics: self.state_topics,
            is_withdrawn: false,
        }
    }
}

fn write_hello(now: Instant, (epoch, address): (Epoch, SocketAddrV4), nonce: Tag, buffer: &mut [u8]) -> Transmit {
    let hello = Hello {
        nonce,
        stamp: Tag(now.as_nanos()),
        token: Hello::ONLOOKER,
        report: Default::default(),
        needs: Default::default(),
        interests: &[],
        lanes: List::default(),
        cursors: None,
        awaited: None,
    };
    Transmit::unicast(address, Body::Hello(hello).start(epoch, buffer).finish(), Purpose::Control)
}

fn kept_state(name: &str, topics: u32) -> Option<KeptState<'_>> {
    (topics > 0).then_some(KeptState { name, topics })
}

/// All the lives, beginning after this one.
fn in_turn(lives: &BTreeMap<Epoch, Life>, last: Epoch) -> impl Iterator<Item = (Epoch, &Life)> {
    let later = lives.range((Bound::Excluded(last), Bound::Unbounded));
    later.chain(lives.range(..=last)).map(|(&epoch, life)| (epoch, life))
}
