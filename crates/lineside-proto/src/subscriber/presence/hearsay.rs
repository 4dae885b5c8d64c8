//! What publishers say of lives that we do not hear ourselves: those that they hear now, and those that they saw end.

use std::collections::{BTreeMap, HashSet, VecDeque};
use std::net::SocketAddrV4;
use std::time::Duration;

use compact_str::{CompactString, ToCompactString};

use crate::settings::HEARTBEAT_INTERVAL;
use crate::time::ms;
use crate::wire::{Ends, KeptState, LastEnd, Sighting};
use crate::{Epoch, Instant, topic};

/// Others are not kept track of. One is enough to put `>` behind.
const MAX_SOUGHT: usize = 256;

/// Beyond this many, a life that another publisher tells of again has its notice again.
pub const MAX_TOLD: usize = 16_384;

/// After an outage, a life may be named just before its own heartbeat comes.
const UNHEARD_AFTER: Duration = ms(300);
const KNOCK_EVERY: Duration = ms(250);

/// A newborn is named by this age, even if it has had to greet a publisher that its multicast does not reach.
const NAMED_WITHIN: Duration = ms(150);

/// Whatever window a heartbeat states, this is long enough for one publisher to name all the others.
const LONGEST_DOUBT: Duration = Duration::from_secs(15);

/// A publisher that is still there has told of a life's end by then.
const END_TOLD_WITHIN: Duration = ms(2000);

/// By then it has given up on a life that has crashed, and its heartbeats count that end.
pub const END_COUNTED_WITHIN: Duration = ms(1250);

const ASK_EVERY: Duration = ms(90);

/// A life that answered a witness, and so is no recording. This is all that is known of it if no witness can be asked.
#[derive(Debug, Clone)]
pub struct Rumour {
    pub epoch: Epoch,
    /// Its name if it has topics of state, and otherwise whatever else tells it apart.
    pub name: CompactString,
    pub state_topics: u32,
    pub heard_of_at: Instant,
    /// A subscription that ended before this is owed nothing of it.
    pub missed_at: Instant,
}

impl Rumour {
    fn new(now: Instant, epoch: Epoch, state: Option<KeptState<'_>>, label: impl ToCompactString) -> Self {
        let state = state.filter(|it| topic::check_name(it.name).is_ok());
        let name = state.map_or_else(|| label.to_compact_string(), |it| it.name.into());
        Self { epoch, name, state_topics: state.map_or(0, |it| it.topics), heard_of_at: now, missed_at: now }
    }
}

#[derive(Debug)]
struct Sought {
    missed_at: Instant,
    knocked_at: Instant,
    /// A name may be forged, so each buys one knock at the most.
    unknocked: Option<SocketAddrV4>,
    /// One that we have heard ourselves may have just died, and must be named again.
    is_in_doubt: bool,
    /// Until then it may be publishing unheard.
    doubted_until: Instant,
    /// Present once it is said to have answered.
    rumour: Option<Rumour>,
}

#[derive(Debug, Default)]
pub struct Hearsay {
    sought: BTreeMap<Epoch, Sought>,
    /// The lives that have had their notice with no feed to remember it, and the same in that order.
    told: HashSet<Epoch>,
    order: VecDeque<Epoch>,
    /// When each life was last named on a witness's word. A rewind that is made later needs another notice.
    named_at: BTreeMap<Epoch, Instant>,
}

impl Hearsay {
    /// A publisher with this window, among so many, hears a life that we do not.
    pub fn hear_of(&mut self, now: Instant, (life, is_known): (Sighting<'_>, bool), window: Duration, among: usize) {
        let (epoch, count) = (Epoch(life.epoch.0), self.sought.len());
        if count == MAX_SOUGHT && !self.sought.contains_key(&epoch) {
            return;
        }
        // The time that naming all of them takes, at a quiet start's pace. A recording may have no effect beyond that.
        let round = 2 * HEARTBEAT_INTERVAL * (among + count + 1) as u32 + ms(500);
        let for_its_end = window.clamp(END_TOLD_WITHIN, LONGEST_DOUBT).max(round);
        let doubt = if life.has_answered { for_its_end } else { round.min(LONGEST_DOUBT) };
        let new = Sought {
            missed_at: now,
            knocked_at: now,
            unknocked: None,
            is_in_doubt: false,
            doubted_until: now,
            rumour: None,
        };
        let sought = self.sought.entry(epoch).or_insert(new);
        let state_topics = life.state.map_or(0, |it| it.topics);
        if life.has_answered && sought.rumour.as_ref().is_none_or(|it| it.state_topics < state_topics) {
            sought.rumour = Some(Rumour::new(sought.missed_at, epoch, life.state, life.address));
        }
        sought.is_in_doubt |= !is_known || now - sought.missed_at > UNHEARD_AFTER;
        sought.doubted_until = sought.doubted_until.max(now + doubt);
        sought.unknocked = Some(life.address).filter(|it| !it.ip().is_multicast() && !it.ip().is_broadcast());
    }

    /// Where to knock now. It does not wait to be named again, which among many publishers takes seconds.
    pub fn poll_knocks(&mut self, now: Instant) -> impl Iterator<Item = SocketAddrV4> {
        let due = self.sought.values_mut().filter(move |it| now - it.knocked_at >= KNOCK_EVERY);
        due.filter_map(move |it| it.unknocked.take().inspect(|_| it.knocked_at = now))
    }

    /// The lives that were real, and that nobody names any more or has told the end of.
    pub fn lapsed(&self, now: Instant) -> Vec<Rumour> {
        self.sought.values().filter(|it| now >= it.doubted_until).filter_map(|it| it.rumour.clone()).collect()
    }

    /// Says whether any life is shut out.
    pub fn review(&mut self, now: Instant, is_found: impl Fn(Epoch) -> bool) -> bool {
        self.sought.retain(|&epoch, it| now < it.doubted_until && !is_found(epoch));
        self.sought.values().any(|it| it.is_in_doubt && now - it.missed_at > UNHEARD_AFTER)
    }

    /// Since when some life that others hear has been missed.
    pub fn missed_since(&self) -> Option<Instant> {
        self.sought.values().filter(|it| it.is_in_doubt).map(|it| it.missed_at).min()
    }

    /// Since when such a life may have been publishing, if it is new. One that has a feed shows its own age.
    pub fn unheard_since(&self, has_feed: impl Fn(&Epoch) -> bool) -> Option<Instant> {
        let unheard = self.sought.iter().filter(|(epoch, it)| it.is_in_doubt && !has_feed(epoch));
        unheard.map(|(_, it)| it.missed_at - NAMED_WITHIN).min()
    }

    pub fn seeks_any(&self) -> bool {
        !self.sought.is_empty()
    }

    pub fn is_sought(&self, epoch: Epoch) -> bool {
        self.sought.contains_key(&epoch)
    }

    pub fn is_told(&self, epoch: Epoch) -> bool {
        self.told.contains(&epoch)
    }

    pub fn named_at(&self, epoch: Epoch) -> Option<Instant> {
        self.named_at.get(&epoch).copied()
    }

    /// A life has had its notice on a witness's word. If too many have, one may get a needless second.
    pub fn note_named(&mut self, now: Instant, epoch: Epoch) {
        self.tell(epoch);
        if self.named_at.len() == MAX_TOLD {
            self.named_at.pop_first();
        }
        self.named_at.insert(epoch, now);
    }

    pub fn note_end(&mut self, epoch: Epoch) {
        self.sought.remove(&epoch);
    }

    /// A life has had its notice.
    pub fn tell(&mut self, epoch: Epoch) {
        self.note_end(epoch);
        let is_news = self.told.insert(epoch);
        self.order.extend(is_news.then_some(epoch));
        if self.order.len() > MAX_TOLD {
            self.order.pop_front().map(|oldest| self.told.remove(&oldest));
        }
    }
}

/// How much has been read of one publisher's list of ends.
#[derive(Debug, Default)]
pub struct EndsRead {
    count: u64,
    /// The `count` of the latest end that a heartbeat alone has settled.
    settled: u64,
    ask_at: Option<Instant>,
    is_due: bool,
    /// When a heartbeat last counted none that was unread.
    pub all_read_at: Option<Instant>,
    /// The last unknown life among those that are unread, and the `count` that it made.
    last_unread: Option<(u64, Rumour)>,
    /// The uptime that rewinds have reached back to since the last heartbeat.
    rewound_to: Option<Duration>,
    /// So many had been read before a rewind, and must be asked for again.
    reread_until: u64,
    /// The uptime by which the last of them had gone.
    last_gone_by: Option<Duration>,
    last_epoch: Option<Epoch>,
    /// The uptime by which the last that a heartbeat named had gone, when some were first found unread. Zero if they are read again.
    first_gone_by: Duration,
}

impl EndsRead {
    /// A subscription reaches back to this uptime. Ends are not kept, so those that it reaches are read again.
    pub fn note_rewind(&mut self, uptime: Duration) {
        self.rewound_to = Some(self.rewound_to.map_or(uptime, |earlier| earlier.min(uptime)));
    }

    pub fn may_have_unread(&self) -> bool {
        self.last_gone_by.is_some() && (self.rewound_to.is_some() || self.is_behind())
    }

    /// The last end and the uptime by which it had come, if any may be unread.
    pub fn last_if_unread(&self) -> Option<(Epoch, Duration)> {
        self.last_epoch.zip(self.last_gone_by).filter(|_| self.may_have_unread())
    }

    /// Whether an end that has yet to be read may lie between these uptimes.
    pub fn has_unread_between(&self, from: Duration, until: Duration) -> bool {
        let reaches_an_end = |uptime| self.last_gone_by.is_some_and(|it| uptime <= it);
        let has_unread =
            self.rewound_to.is_some_and(reaches_an_end) || (self.is_behind() && self.first_gone_by <= until);
        has_unread && reaches_an_end(from)
    }

    pub fn is_unread(&self, last: LastEnd<'_>) -> bool {
        last.count > self.count
    }

    /// Takes in a heartbeat, and says whether it is news that its last end `is_settled`: that life is known, as nearly all
    /// are, or owed nothing. If no other is unread, nothing need be asked. Else the living get time to be met first.
    pub fn hear(&mut self, now: Instant, last: LastEnd<'_>, is_settled: bool, stagger: Duration) -> bool {
        (self.last_gone_by, self.last_epoch) = (Some(last.gone_by), Some(Epoch(last.epoch.0)));
        if !self.is_behind() {
            self.first_gone_by = last.gone_by;
        }
        if self.rewound_to.take().is_some_and(|uptime| uptime <= last.gone_by) {
            self.first_gone_by = Duration::ZERO;
            self.reread_until = self.reread_until.max(std::mem::take(&mut self.count));
        }
        let is_settled = is_settled && self.count >= self.reread_until;
        let is_news = is_settled && last.count > self.count.max(self.settled);
        self.settled = if is_news { last.count } else { self.settled };
        self.count += u64::from(is_settled && last.count == self.count + 1);
        self.ask_at = (last.count > self.count).then(|| self.ask_at.unwrap_or(now + UNHEARD_AFTER + stagger));
        self.is_due = self.ask_at.is_some_and(|at| now >= at);
        is_news
    }

    /// Keeps what a heartbeat says of a life that ended after `since`, until it has been asked about.
    pub fn keep(&mut self, now: Instant, last: LastEnd<'_>, since: Instant) {
        if last.count > self.last_unread.as_ref().map_or(self.count, |it| it.0) {
            let epoch = Epoch(last.epoch.0);
            let rumour = Rumour { missed_at: since, ..Rumour::new(now, epoch, last.state, epoch) };
            self.last_unread = Some((last.count, rumour));
        }
    }

    pub fn is_behind(&self) -> bool {
        self.ask_at.is_some()
    }

    /// For when the publisher can no longer be asked.
    pub fn take_unread(&mut self) -> Option<Rumour> {
        self.last_unread.take().filter(|it| it.0 > self.count).map(|it| it.1)
    }

    /// The first end to ask for, if a request is due.
    pub fn poll(&mut self, now: Instant) -> Option<u64> {
        std::mem::take(&mut self.is_due).then(|| {
            self.ask_at = Some(now + ASK_EVERY);
            self.count
        })
    }

    /// Says whether this answers the present question.
    pub fn accept(&mut self, ends: &Ends<'_>) -> bool {
        let is_answer = self.ask_at.is_some() && ends.first == self.count && ends.until > self.count;
        if is_answer {
            self.count = ends.until;
        }
        is_answer
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_oldest_life_is_forgotten_when_too_many_have_had_their_notices() {
        let mut hearsay = Hearsay::default();
        (0..=MAX_TOLD as u64).for_each(|epoch| hearsay.tell(Epoch(epoch)));
        assert!((0..=MAX_TOLD as u64).all(|epoch| hearsay.is_told(Epoch(epoch)) == (epoch > 0)));
    }
}
