//! How fresh one name of a feed is, and which members trail the others on it.

use std::time::Duration;

use super::life::read_until;
use super::member::{Members, Vitals};
use super::name::Name;
use super::scene::Scene;
use super::sequence::Carrier;
use super::track::{Place, Track};
use crate::Instant;
use crate::member::SKEW;
use crate::time::ms;

/// A member is level with the feed if its numbers come no later than the first of these, or than the time between two
/// reviews. It trails if they come later than the second.
const MARK_INTERVALS: [Duration; 2] = [ms(15), ms(100)];

/// A member whose stream lags the feed by more than this, which allows for lost heartbeats, is not current.
const TRAILS_AFTER: Duration = ms(200);

#[derive(Debug, Default)]
pub struct Lag {
    /// As of the last review. It is absent if the name is not wanted, or nothing more can come of it.
    pub value: Option<Duration>,
    /// For each interval: the life and its next number at two times that far apart, and the later of those.
    marks: [([(u64, u64); 2], Instant); 2],
}

impl Lag {
    /// A name is as fresh as its freshest member, but for what is held back, and for a time that only an unread member covers.
    pub fn measure(&mut self, name: &Name, generation: u32, scene: Scene<'_>) {
        let (now, life, tracks) = (scene.now, &name.lives.present, &name.tracks[..]);
        let members = || {
            let open = scene.all().filter(|(_, it)| it.generation >= generation || !it.vitals.is_gone);
            open.map(|(slot, member)| (slot, member, life.track_of(slot, tracks)))
        };
        let has_more = |it: &Track| it.reading.is_wanted || it.news.first().is_some();
        let is_wanted = life.is_end_owed || members().any(|(.., track)| track.is_some_and(has_more));
        let is_fed = members().any(|(.., track)| track.is_some_and(|it| life.has(it) && it.reading.lag.is_some()));
        let of_members = members().filter_map(|(slot, member, track)| match track {
            Some(track) if track.place == Place::Unknown => {
                let held_for = track.news.awaited_since().map(|it| now - it);
                track
                    .reading
                    .lag
                    .max(held_for.filter(|_| !member.vitals.is_gone))
                    .filter(|_| !is_fed || (!name.lives.keeps_state && life.is_quiet_by(track, tracks, scene)))
            }
            Some(track) if !track.reading.has_ended => {
                // One that is still going over old numbers knows nothing of the present.
                let trails = track.reached.is_some_and(|it| it + 1 < life.sequence.next())
                    && !member.is_past(life.advanced_at, track.reading.read_until);
                // A new stream's lag counts from its subscription until it is first listed.
                let most = track.declared_after.filter(|_| member.vitals.is_live).map_or(Duration::MAX, |it| now - it);
                Some(track.reading.lag?.min(most).max(if trails { now - life.advanced_at } else { Duration::ZERO }))
            }
            _ => {
                let is_in_earlier_life =
                    tracks.iter().any(|it| it.carrier.slot == slot && it.is_retired() && !it.reading.has_ended);
                let has_no_more = track.is_some() || (life.may_be_unknown_to(member) && !is_in_earlier_life);
                let level_until = match member.listed_until() {
                    until if member.vitals.is_live => Some(until),
                    until => member.sworn_until(until).filter(|_| track.is_none() && !member.vitals.is_gone),
                };
                level_until.filter(|_| is_wanted && has_no_more).map(|until| now - until)
            }
        });
        let counts = |it: &Vitals| !it.is_gone || (scene.history.relies_on_stand_ins && it.is_unheard());
        let awaited =
            members().filter(|(_, it, track)| counts(&it.vitals) && track.is_none_or(|it| !it.reading.is_refused));
        let unread_from =
            awaited.map(|(_, member, track)| read_until(member, track)).chain(life.cover.doubt.map(|it| it.from)).min();
        let uncovered = unread_from.filter(|_| is_wanted && !name.lives.keeps_state).map(|it| it.max(life.cover.until));
        // A time that was passed over counts again while a member that was level then is being read.
        let passed_over =
            members().filter(|(_, it, _)| it.vitals.is_live && it.level_since() < life.cover.unbroken_since);
        let passed_over = passed_over.map(|(_, it, track)| {
            read_until(it, track).max(track.and_then(|it| it.declared_after).unwrap_or_default())
        });
        let passed_over = passed_over
            .filter(|&at| uncovered.is_some() && life.advanced_at - SKEW < at && at < life.cover.unbroken_since);
        let ahead = tracks.iter().filter(|it| it.place == Place::Unknown && name.lives.is_ahead(it.carrier.slot));
        let held =
            ahead.filter_map(|it| it.news.first()).chain(life.sequence.first_early()).map(|it| it.1.published_at);
        self.value = of_members.min().max(held.chain(uncovered).chain(passed_over).min().map(|since| now - since));
    }

    /// Whether a member is fresh on the name, and either was not at the last review or its numbers have gone on since.
    pub fn may_have_ended(
        &self,
        name: &Name,
        was_late: impl Fn(Duration) -> bool,
        is_fresh: impl Fn(Carrier) -> bool,
    ) -> bool {
        let has_gone_on = || self.marks[0].0[1] != (name.lives.present.index, name.lives.present.sequence.next());
        let has_changed = |it: &&Track| it.reading.lag.is_none_or(&was_late) || has_gone_on();
        self.value.is_some_and(&was_late) && name.tracks.iter().filter(has_changed).any(|it| is_fresh(it.carrier))
    }

    pub fn note_who_trails(&mut self, now: Instant, name: &mut Name, members: &mut Members) {
        let (limit, life) = (self.value.map(|it| it.saturating_add(TRAILS_AFTER)), &name.lives.present);
        for track in &mut name.tracks {
            let member = &mut members[track.carrier.slot];
            let index = if let Place::In(index) = track.place { index } else { life.index };
            let brought = track.first_brought.take().map(|number| (index, number));
            let [is_late, is_old] = self.marks.map(|(next, _)| brought.is_some_and(|it| it < next[0]));
            if is_old || limit.is_some_and(|limit| track.reading.lag > Some(limit)) {
                member.trailed_at = now;
            } else if is_late {
                member.skewed_at = now;
            }
        }
        for ((next, at), interval) in self.marks.iter_mut().zip(MARK_INTERVALS) {
            if now - *at >= interval {
                (*next, *at) = ([next[1], (life.index, life.sequence.next())], now);
            }
        }
    }
}
