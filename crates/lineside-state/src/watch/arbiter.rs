//! Which value to give for a key, where several publishers keep one topic.
//!
//! No numbers order two publishers' changes, so this goes by their `dates`. Whether a value is disputed is worked out at
//! each lookup, from every publisher's last change of the key. All that is remembered is what their replicas cannot
//! show: who deleted the key and when, and which value is given. That moves only to a later one, so a lookup does not go back.

use std::hash::Hash;
use std::time::Duration;

use compact_str::CompactString;
use indexmap::IndexMap;
use lineside_proto::Instant;
use slab::Slab;

use super::arrival::{Arrival, Put};
use super::dates::Span;
use super::replica::Value;
use super::stream::Stream;

/// When a desk's link blinks, its publishers go stale and come back up to a heartbeat apart.
pub(super) const STEADY_AFTER: Duration = Duration::from_millis(120);

/// Keys that nobody has any more are forgotten once they outnumber the other contests by this many.
const MOST_DELETED: usize = 256;

/// What a contest counts for, besides its key.
const CONTEST_BYTES: usize = 256;

/// One publisher's last change of a key.
#[derive(Debug, Clone, Copy)]
struct Word<'a> {
    slot: usize,
    value: Option<&'a Value>,
    date: Span,
    /// Its place in the order of arrival, unless it came before the contest began.
    turn: Option<usize>,
}

impl<'a> Word<'a> {
    fn bytes(self) -> Option<&'a [u8]> {
        self.value.map(Value::as_slice)
    }

    fn is_after(self, other: Self) -> bool {
        if self.turn > other.turn { self.date.follows(other.date) } else { other.date.precedes(self.date) }
    }
}

/// A key on which the members differ. To have deleted it is to differ, but never to have had it is not.
#[derive(Debug, Default)]
struct Contest {
    /// The latest put of the value that is given, or was until it was deleted.
    given: Put,
    /// The members that have changed the key, in the order in which their last changes arrived.
    changes: Vec<(usize, Arrival)>,
    /// The latest delete by one that has left since.
    former_delete: Option<Span>,
}

#[derive(Debug, Default)]
struct Members {
    /// The slots of the streams that a lookup chooses among.
    all: Vec<usize>,
    /// Those that were neither live nor catching up, when another was last live for a steady while.
    gone: Vec<usize>,
}

#[derive(Debug, Default)]
pub(super) struct Arbiter {
    members: Members,
    contests: IndexMap<CompactString, Contest>,
    /// How many contests were left when those of deleted keys were last dropped.
    needed: usize,
    bytes: usize,
    /// The members that were neither live nor catching up at the last review, and since when. None while none is live.
    absent: Option<(Vec<usize>, Instant)>,
    /// All went stale together, and none has been back for so long that any other would have been heard too.
    has_blinked: bool,
    /// How often all the contests have been settled anew.
    settlements: u64,
}

impl Arbiter {
    pub fn set_members(&mut self, members: Vec<usize>, streams: &Slab<Stream>) {
        for slot in self.members.all.clone().into_iter().filter(|slot| !members.contains(slot)) {
            self.withdraw(slot, true, streams);
        }
        for slot in members {
            if !self.members.all.contains(&slot) {
                self.members.all.push(slot);
                for (key, value) in streams[slot].replica.values() {
                    self.note(slot, key, Arrival { before: None, date: value.date }, streams);
                }
            }
        }
    }

    /// A member's stream is about to be removed. The values that it had overtaken stay so, unless the application has let go of it.
    pub fn withdraw(&mut self, slot: usize, is_let_go: bool, streams: &Slab<Stream>) {
        self.members.all.retain(|&it| it != slot);
        self.members.gone.retain(|&it| it != slot);
        self.absent.iter_mut().for_each(|(absent, _)| absent.retain(|&it| it != slot));
        for (key, contest) in &mut self.contests {
            let (value, change) = (streams[slot].replica.values().get(key), contest.take_change(slot));
            let delete = change.filter(|_| value.is_none());
            let deletes = contest.former_delete.into_iter().chain(delete.map(|it| it.date));
            contest.former_delete = deletes.max_by_key(|it| it.from);
            let last_put = value.map(Put::of).or(delete.and_then(|it| it.before));
            if is_let_go && last_put.is_some_and(|it| it.digest == contest.given.digest) {
                contest.given.date = Span::default();
            }
        }
        self.settle_all(streams);
    }

    /// It differs whenever something has happened here that may change the lookups of many keys.
    pub fn basis(&self) -> impl Hash + '_ {
        (&self.members.all, self.has_blinked, self.settlements)
    }

    pub fn has_contests(&self) -> bool {
        !self.contests.is_empty()
    }

    /// It is known only for keys on which the members differ.
    pub fn date_of_last_change(&self, slot: usize, key: &str) -> Option<Span> {
        self.contests.get(key)?.changes.iter().find(|it| it.0 == slot).map(|it| it.1.date)
    }

    /// What it counts for against the desk's cap.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// A member's key has just changed.
    pub fn note(&mut self, slot: usize, key: &str, mut arrival: Arrival, streams: &Slab<Stream>) {
        if !self.members.all.contains(&slot) {
            return;
        }
        let index = match self.contests.get_index_of(key) {
            Some(index) => index,
            None => {
                let others = self.members.words(key, None, streams).filter(|it| it.slot != slot);
                let value = streams[slot].value(key);
                if value.is_some() && others.clone().all(|it| it.bytes() == value) {
                    return;
                }
                let agreed = others.filter_map(|it| it.value).map(Put::of).chain(arrival.before);
                let given = agreed.max_by_key(|it| it.date.from).unwrap_or_default();
                self.bytes += cost(key);
                self.contests.insert_full(key.into(), Contest { given, ..Contest::default() }).0
            }
        };
        let contest = &mut self.contests[index];
        let last = contest.take_change(slot);
        arrival.before = arrival.before.or(last.and_then(|it| it.before));
        contest.changes.reserve_exact(1);
        contest.changes.push((slot, arrival));
        // Only the first to move on from the given value is followed, since one that lags repeats the others' past.
        if let (Some(before), Some(value)) = (arrival.before, streams[slot].replica.values().get(key))
            && (before == contest.given
                || (before.digest == contest.given.digest && value.date.follows(contest.given.date)))
        {
            contest.given = Put::of(value);
        }
        if !contest.settle(key, &self.members, streams) {
            self.contests.swap_remove_index(index);
            self.bytes -= cost(key);
        } else if self.contests.len() > 2 * self.needed + MOST_DELETED {
            self.retain(|key, _, members| members.all.iter().any(|&slot| streams[slot].value(key).is_some()));
            self.needed = self.contests.len();
        }
    }

    /// Hands over the keys of members that have gone.
    pub fn review(&mut self, now: Instant, streams: &Slab<Stream>, is_live: impl Fn(&Stream) -> bool) {
        let members = || self.members.all.iter().copied();
        if !members().any(|slot| is_live(&streams[slot])) {
            self.has_blinked =
                members().any(|it| !self.members.gone.contains(&it) && streams[it].replica.version().is_some());
            self.absent = None;
            return;
        }
        let absent = Vec::from_iter(members().filter(|&slot| !is_live(&streams[slot]) && !streams[slot].is_owed));
        let since = self.absent.take().filter(|it| it.0 == absent).map_or(now, |it| it.1);
        if now >= since + STEADY_AFTER {
            self.has_blinked = false;
            if absent != self.members.gone {
                self.members.gone.clone_from(&absent);
                self.settle_all(streams);
            }
        }
        self.absent = Some((absent, since));
    }

    /// The stream whose value a lookup gives.
    pub fn choose(&self, key: &str, streams: &Slab<Stream>, is_live: impl Fn(&Stream) -> bool) -> Option<usize> {
        let contest = self.contests.get(key);
        let holders = self.members.holders(key, contest, streams);
        let given = holders.filter(|(_, value)| contest.is_none_or(|it| it.given.digest == Put::of(value).digest));
        given.map(|(word, _)| word.slot).min_by_key(|&slot| !is_live(&streams[slot]))
    }

    /// Whether a member that has not gone has another value than this stream, or anything else may have been said later.
    pub fn disputes(&self, slot: usize, key: &str, streams: &Slab<Stream>, is_live: impl Fn(&Stream) -> bool) -> bool {
        let (contest, value) = (self.contests.get(key), &streams[slot].replica.values()[key]);
        let words = self.members.words(key, contest, streams);
        let agreeing = words.clone().filter(|it| it.bytes() == Some(&value.bytes));
        let is_overtaken = |contest: &Contest| {
            contest.given.digest != Put::of(value).digest
                && agreeing.clone().all(|it| it.date.precedes(contest.given.date))
        };
        let may_have_moved_on = |it: &Stream, until: Option<Instant>| {
            let mut live = agreeing.clone().filter(|it| is_live(&streams[it.slot])).peekable();
            until.is_some_and(|at| live.peek().is_some() && live.all(|it| it.date.until < at))
                && !it.is_owed
                && !is_live(it)
        };
        contest.is_some_and(is_overtaken)
            || words.clone().any(|it| may_have_moved_on(&streams[it.slot], streams[it.slot].lacks_until))
            || self.members.all.iter().any(|&it| may_have_moved_on(&streams[it], streams[it].unseen_until))
            || words.filter(|it| it.bytes() != Some(&value.bytes)).any(|other| {
                let it = &streams[other.slot];
                let is_there = !self.members.gone.contains(&other.slot) || it.is_owed || is_live(it);
                (other.value.is_some() && is_there) || !agreeing.clone().any(|it| it.is_after(other))
            })
    }

    /// Whether a member may have changed any key unknown to the desk, and may yet say so.
    pub fn awaits_any(&self, streams: &Slab<Stream>, is_live: impl Fn(&Stream) -> bool) -> bool {
        self.members.all.iter().any(|&slot| (streams[slot].is_owed || self.has_blinked) && !is_live(&streams[slot]))
    }

    fn settle_all(&mut self, streams: &Slab<Stream>) {
        self.settlements += 1;
        self.retain(|key, contest, members| contest.settle(key, members, streams));
    }

    fn retain(&mut self, mut keep: impl FnMut(&str, &mut Contest, &Members) -> bool) {
        self.contests.retain(|key, contest| keep(key, contest, &self.members));
        self.contests.shrink_to(2 * self.contests.len());
        self.bytes = self.contests.keys().map(|key| cost(key)).sum();
    }
}

impl Members {
    fn words<'a>(
        &'a self,
        key: &'a str,
        contest: Option<&'a Contest>,
        streams: &'a Slab<Stream>,
    ) -> impl Iterator<Item = Word<'a>> + Clone {
        let changes = contest.map_or(&[][..], |it| &it.changes);
        self.all.iter().filter_map(move |&slot| {
            let (value, turn) = (streams[slot].replica.values().get(key), changes.iter().position(|it| it.0 == slot));
            let date = value.map(|it| it.date).or(turn.map(|turn| changes[turn].1.date));
            // A snapshot's dates are vague, so its delete counts only if it is surely the last word. The key may have been handed over.
            let is_last = |delete: &Span| {
                let mut puts = self.all.iter().filter_map(|&it| streams[it].replica.values().get(key));
                puts.all(|put| put.date.precedes(*delete))
            };
            let date = date.or_else(|| streams[slot].replica.deleted_at(key).filter(is_last))?;
            Some(Word { slot, value, date, turn })
        })
    }

    /// Those that have the key. One publisher's delete cannot hide what another vouches for, but only what it has left behind.
    fn holders<'a>(
        &'a self,
        key: &'a str,
        contest: Option<&'a Contest>,
        streams: &'a Slab<Stream>,
    ) -> impl Iterator<Item = (Word<'a>, &'a Value)> + Clone {
        let words = self.words(key, contest, streams);
        let is_deleted = move |word: Word<'_>| {
            contest.and_then(|it| it.former_delete).is_some_and(|date| word.date.precedes(date))
                || words.clone().any(|it| it.value.is_none() && it.is_after(word))
        };
        let kept =
            self.words(key, contest, streams).filter(move |&it| !(self.gone.contains(&it.slot) && is_deleted(it)));
        kept.filter_map(|it| Some((it, it.value?)))
    }
}

impl Contest {
    fn take_change(&mut self, slot: usize) -> Option<Arrival> {
        Some(self.changes.remove(self.changes.iter().position(|it| it.0 == slot)?).1)
    }

    /// Hands the key over if that is due, and says whether there is anything left to remember.
    fn settle(&mut self, key: &str, members: &Members, streams: &Slab<Stream>) -> bool {
        let words = members.words(key, Some(self), streams);
        let repeats = words.filter_map(|it| it.value).map(Put::of).filter(|it| it.digest == self.given.digest);
        self.given = repeats.chain([self.given]).max_by_key(|it| it.date.from).unwrap_or(self.given);
        self.given = self.successor(key, members, streams).unwrap_or(self.given);
        let words = members.words(key, Some(self), streams);
        let agreeing = words.clone().filter(|it| it.value.is_some_and(|it| Put::of(it).digest == self.given.digest));
        let is_over = |word: Word<'_>| {
            agreeing.clone().any(|it| if word.value.is_some() { it.bytes() == word.bytes() } else { it.is_after(word) })
        };
        !words.clone().all(is_over)
    }

    /// The latest put, if all that still have the given value have gone, and spoke before it.
    fn successor(&self, key: &str, members: &Members, streams: &Slab<Stream>) -> Option<Put> {
        let puts = members.holders(key, Some(self), streams).map(|(word, value)| (word, Put::of(value)));
        let givers = puts.clone().filter(|it| it.1.digest == self.given.digest).map(|it| it.0);
        let succeeds = |word: Word<'_>| givers.clone().all(|it| members.gone.contains(&it.slot) && word.is_after(it));
        let later = puts.filter(|&(word, put)| !put.date.precedes(self.given.date) && succeeds(word));
        later.map(|it| it.1).max_by_key(|it| it.date.from)
    }
}

fn cost(key: &str) -> usize {
    key.len() + CONTEST_BYTES
}
