//! What the merge knows of each epoch that is a member of a feed, and for which times it speaks for the source.

use std::ops::{Index, IndexMut};
use std::time::Duration;

use compact_str::CompactString;
use rustc_hash::FxHashMap;

use crate::member::SKEW;
use crate::rights::Pass;
use crate::wire::{Level, Pledge, Tag};
use crate::{Epoch, Instant, Source, TopicId};

/// How a member stood at the last survey.
#[derive(Debug, Clone, Copy, Default)]
pub struct Vitals {
    /// It has been admitted, is heard, has not closed, and keeps its pledge.
    pub is_live: bool,
    /// It has answered, and so is no recording.
    pub has_answered: bool,
    /// It has ended, or been unheard for a window.
    pub is_gone: bool,
    /// It has ended.
    pub is_over: bool,
    /// It has closed, though its streams may have more to give.
    pub has_closed: bool,
    /// The desk's list refuses it every topic.
    pub is_barred: bool,
    /// It has said that its state is complete, and none of that is refused.
    pub has_whole_state: bool,
    /// It has not kept its pledge.
    pub has_lapsed: bool,
    pub born_by: Instant,
    pub open_until: Instant,
    /// A time of ours, and its uptime then.
    pub clock: (Instant, Duration),
    /// An uptime at which it had no wanted topic that is not known here.
    pub listed_until: Duration,
    /// For how long it may have had such a topic, if that matters.
    pub lag_of_unnamed: Option<Duration>,
    /// Some subscription would take a topic that it is not known to have.
    pub may_have_more: bool,
    /// The notice for such topics waits for the application.
    pub is_unnamed_waiting: bool,
    pub window: Duration,
}

#[derive(Debug)]
pub struct Member {
    pub group: usize,
    pub name: CompactString,
    pub epoch: Epoch,
    pub vitals: Vitals,
    /// Present if the desk has a list of who may publish what.
    pub pass: Option<Pass>,
    /// The latest, and the uptime of its heartbeat.
    pledge: (Pledge, Duration),
    /// As last heard before its pledge last lapsed.
    earlier: Option<Level>,
    /// It may have skipped whole topics until then, or forgotten some before they were known here.
    pub broken_at: Instant,
    /// When it was last level before it lost its source, if it has had that again since.
    pub left_source_at: Option<Instant>,
    pub met_at: Instant,
    /// The last review at which it had not ended.
    pub given_up_at: Instant,
    /// When it was last seen not to be live, or to be behind the feed on some topic.
    pub trailed_at: Instant,
    /// The same for one that was only a little behind.
    pub skewed_at: Instant,
    /// The last review before its latest message.
    pub brought_at: Instant,
    /// By its own number for a topic, the group's for that name.
    pub topics: FxHashMap<TopicId, usize>,
    /// How many items of its catalog have been looked through for wanted topics.
    pub topics_seen: u32,
    /// How often the whole feed had closed before it began.
    pub generation: u32,
}

impl Vitals {
    /// Whether it has been given up, and yet may only be cut off.
    pub fn is_unheard(&self) -> bool {
        self.is_gone && !self.is_over && !self.has_closed && !self.is_barred
    }
}

impl Member {
    pub fn new(group: usize, source: Source<'_>, clock: (Instant, Duration), pledge: Pledge) -> Self {
        let born_by = clock.0 - clock.1;
        Self {
            group,
            name: source.publisher.into(),
            epoch: source.epoch,
            vitals: Vitals { born_by, clock, ..Vitals::default() },
            pledge: (pledge, clock.1),
            pass: None,
            earlier: None,
            broken_at: Instant::default(),
            left_source_at: None,
            met_at: clock.0,
            given_up_at: clock.0,
            trailed_at: born_by,
            skewed_at: born_by,
            brought_at: born_by,
            topics: FxHashMap::default(),
            topics_seen: 0,
            generation: 0,
        }
    }

    pub fn hear(&mut self, now: Instant, uptime: Duration, pledge: Pledge) {
        if uptime < self.pledge.1 {
            return;
        }
        if let Some((before, level)) = self.pledge.0.level.zip(pledge.level) {
            self.earlier = if before.kept_since == level.kept_since { self.earlier } else { Some(before) };
            if before.since != level.since {
                (self.broken_at, self.left_source_at) =
                    (now, Some(self.time_of(self.pledge.0.alive_until.min(level.since))));
            }
        }
        self.pledge = (pledge, uptime);
    }

    #[inline]
    pub fn time_of(&self, uptime: Duration) -> Instant {
        let (time, then) = self.vitals.clock;
        time + uptime.saturating_sub(then) - then.saturating_sub(uptime)
    }

    pub fn uptime_at(&self, time: Instant) -> Duration {
        let (at, uptime) = self.vitals.clock;
        uptime.saturating_add(time - at).saturating_sub(at - time)
    }

    pub fn may_publish(&self, name: &str) -> bool {
        !self.vitals.is_barred && self.pass.as_ref().is_none_or(|it| it.permits(name))
    }

    /// A fellow that it has heard, and that has gone without closing.
    pub fn missed(&self) -> Option<Tag> {
        self.pledge.0.missed
    }

    /// A time at which it had no wanted topic that is not known here.
    pub fn listed_until(&self) -> Instant {
        self.time_of(self.vitals.listed_until)
    }

    /// From this time on it has published all that its source gave.
    pub fn level_since(&self) -> Instant {
        self.pledge.0.level.map_or(Instant::NEVER, |it| self.time_of(it.since))
    }

    /// The same, and every topic that it has had since is known here.
    pub fn whole_since(&self) -> Instant {
        self.level_since().max(self.broken_at)
    }

    /// Whether it is known to have kept its pledge at this uptime. What it published otherwise may be of any age.
    pub fn was_level_at(&self, uptime: Duration) -> bool {
        let Pledge { level, alive_until, .. } = self.pledge.0;
        level.is_some_and(|it| (it.kept_since..=alive_until).contains(&uptime))
            || self.earlier.is_some_and(|it| (it.kept_since..=it.at).contains(&uptime))
    }

    /// What it published before `read_until` is all that its source gave before this time, if it did not hang within its pledge.
    pub fn vouched_until(&self, read_until: Instant) -> Option<Instant> {
        let level = self.pledge.0.level?;
        let read_until = if self.vitals.has_closed { read_until.min(self.vitals.open_until) } else { read_until };
        if read_until < self.time_of(level.kept_since) {
            let before_lapse = self.earlier.filter(|it| it.since == level.since).map_or(level.since, |it| it.at);
            (read_until >= self.time_of(level.since)).then(|| self.time_of(before_lapse).min(read_until))
        } else if read_until <= self.time_of(self.pledge.0.alive_until) {
            Some(read_until)
        } else {
            Some(self.time_of(level.at))
        }
    }

    /// The same for certain, since it said so then or closed.
    pub fn sworn_until(&self, read_until: Instant) -> Option<Instant> {
        let at = if self.vitals.has_closed { Instant::NEVER } else { self.time_of(self.pledge.0.level?.at) };
        Some(self.vouched_until(read_until)?.min(at))
    }

    /// Whether it has brought its copy of all that another had published by this time.
    pub fn is_past(&self, time: Instant, read_until: Instant) -> bool {
        self.sworn_until(read_until) >= Some(time.max(self.trailed_at) + SKEW)
    }

    /// Whether it is live, and its topics are known as they are now.
    pub fn is_current(&self, now: Instant) -> bool {
        self.vitals.is_live && now - self.listed_until() < SKEW
    }

    /// Whether it is publishing, though it is not level.
    pub fn is_in_backlog(&self, now: Instant) -> bool {
        self.vitals.has_lapsed && now - self.brought_at < SKEW
    }

    /// For how long it has neither kept its pledge nor worked through a backlog.
    pub fn hung_for(&self, now: Instant) -> Duration {
        let level_at = self.pledge.0.level.map(|it| self.time_of(it.at)).unwrap_or_default();
        if self.vitals.has_lapsed { now - level_at.max(self.brought_at) } else { Duration::ZERO }
    }
}

/// By slot.
#[derive(Debug, Default)]
pub struct Members(Vec<Option<Member>>);

impl Members {
    #[inline]
    pub fn get(&self, slot: usize) -> Option<&Member> {
        self.0.get(slot)?.as_ref()
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut Member> {
        self.0.iter_mut().flatten()
    }

    pub fn insert(&mut self, slot: usize, member: Member) {
        self.0.resize_with(self.0.len().max(slot + 1), || None);
        self.0[slot] = Some(member);
    }

    pub fn remove(&mut self, slot: usize) {
        self.0[slot] = None;
    }
}

impl Index<usize> for Members {
    type Output = Member;

    #[inline]
    fn index(&self, slot: usize) -> &Member {
        self.get(slot).expect("a member outlives all mention of it")
    }
}

impl IndexMut<usize> for Members {
    #[inline]
    fn index_mut(&mut self, slot: usize) -> &mut Member {
        self.0[slot].as_mut().expect("a member outlives all mention of it")
    }
}
