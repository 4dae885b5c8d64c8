//! What publishers say of lives that we do not hear ourselves: those that they hear now, and those that they saw end.

use std::collections::{BTreeMap, HashSet, VecDeque};
use std::net::SocketAddrV4;
use std::time::Duration;

use crate::settings::HEARTBEAT_INTERVAL;
use crate::time::ms;
use crate::wire::{Ends, LastEnd, Sighting};
use crate::{Epoch, Instant};

/// Others are not kept track of. One is enough to put `>` behind.
const MAX_SOUGHT: usize = 256;

/// Beyond this many, a life that another publisher tells of again has its notice again.
const MAX_TOLD: usize = 16_384;

/// After an outage, a life may be named just before its own heartbeat comes.
const UNHEARD_AFTER: Duration = ms(300);
const KNOCK_EVERY: Duration = ms(250);

/// Whatever window a heartbeat states, this is long enough for one publisher to name all the others.
const LONGEST_DOUBT: Duration = Duration::from_secs(15);

/// A publisher that is still there has told of a life's end by then.
const END_TOLD_WITHIN: Duration = ms(2000);

const ASK_EVERY: Duration = ms(90);

#[derive(Debug, Clone, Copy)]
struct Sought {
    missed_at: Instant,
    knocked_at: Instant,
    /// A name may be forged, so each buys one knock at the most.
    unknocked: Option<SocketAddrV4>,
    /// One that we have heard ourselves may have just died, and must be named again.
    is_in_doubt: bool,
    /// Until then it may be publishing unheard.
    doubted_until: Instant,
    /// Present once it is said to have answered, and so is no recording.
    answered_from: Option<SocketAddrV4>,
}

#[derive(Debug, Default)]
pub struct Hearsay {
    sought: BTreeMap<Epoch, Sought>,
    /// The lives that have had their notice with no feed to remember it, and the same in that order.
    told: HashSet<Epoch>,
    order: VecDeque<Epoch>,
}

impl Hearsay {
    /// A publisher with this window, among so many, hears a life that we do not.
    pub fn hear_of(&mut self, now: Instant, (life, is_known): (Sighting, bool), window: Duration, among: usize) {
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
            answered_from: None,
        };
        let sought = self.sought.entry(epoch).or_insert(new);
        sought.answered_from = life.has_answered.then_some(life.address).or(sought.answered_from);
        sought.is_in_doubt |= !is_known || now - sought.missed_at > UNHEARD_AFTER;
        sought.doubted_until = sought.doubted_until.max(now + doubt);
        sought.unknocked = Some(life.address).filter(|it| !it.ip().is_multicast() && !it.ip().is_broadcast());
    }

    /// Where to knock now. It does not wait to be named again, which among many publishers takes seconds.
    pub fn poll_knocks(&mut self, now: Instant) -> impl Iterator<Item = SocketAddrV4> {
        let due = self.sought.values_mut().filter(move |it| now - it.knocked_at >= KNOCK_EVERY);
        due.filter_map(move |it| it.unknocked.take().inspect(|_| it.knocked_at = now))
    }

    /// The lives that were real, and that nobody names any more or has told the end of: where, and since when, each was missed.
    pub fn lapsed(&self, now: Instant) -> Vec<(Epoch, SocketAddrV4, Instant)> {
        let lapsed = self.sought.iter().filter(|(_, it)| now >= it.doubted_until);
        lapsed.filter_map(|(&epoch, it)| Some((epoch, it.answered_from?, it.missed_at))).collect()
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

    pub fn is_sought(&self, epoch: Epoch) -> bool {
        self.sought.contains_key(&epoch)
    }

    pub fn is_told(&self, epoch: Epoch) -> bool {
        self.told.contains(&epoch)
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
    ask_at: Option<Instant>,
    is_due: bool,
}

impl EndsRead {
    /// Takes in a heartbeat, and says whether its last end is the only one that was unread. If that life `is_known`, as
    /// nearly all are, nothing need be asked. Else the lives that are still there get time to be met first.
    pub fn hear(&mut self, now: Instant, last: LastEnd, is_known: bool, stagger: Duration) -> bool {
        let is_next = is_known && last.count == self.count + 1;
        self.count += u64::from(is_next);
        self.ask_at = (last.count > self.count).then(|| self.ask_at.unwrap_or(now + UNHEARD_AFTER + stagger));
        self.is_due = self.ask_at.is_some_and(|at| now >= at);
        is_next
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
