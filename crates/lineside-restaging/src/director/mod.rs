//! Turns each line of a recording into steps. Lines before `--from` take the same way, and their steps are dropped.

mod beginning;
mod reordering;
mod stand_ins;

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::time::Duration;

use anyhow::Result;
use lineside::{Event, Loss};
use lineside_proto::member::feed_of;
use lineside_recording::picture::Picture;
use lineside_recording::recording::{self, Cue, Recorded};
use lineside_recording::state_output::{Cause, StateLine, Stream, Value};

use super::contests::{Circumstances, Contests};
use super::role::{Doubt, Role};
use super::script::{Direction, Part, Script};
use super::step::{Ending, Kind, PartId, Step};
use super::succession::Succession;

/// Some notices are of the recorder's own path, which no publisher can bring about. So all also travel as messages.
const NOTICE_TOPIC: &str = "replay.notice";

pub struct Director {
    script: Script,
    behind_after: Duration,
    /// It comes after all recorded lives, and before all stand-ins.
    narrator: PartId,
    notices: Vec<Step>,
    has_begun: bool,
    /// Until the replay has begun, this includes those that have ended and whose keys desks would still have.
    roles: BTreeMap<PartId, Role>,
    /// The lives that have ended since the replay began.
    played_out: HashSet<PartId>,
    succession: Succession,
    picture: Picture,
    /// By publisher and topic, the life whose keys the recorder has.
    holders: HashMap<String, HashMap<String, Holder>>,
    /// The topics that the recorder is behind on.
    behind: BTreeSet<String>,
    /// By topic, a publisher that has it, sends nothing, and stalls where its own publishers cannot.
    stand_ins: HashMap<String, PartId>,
    /// The same for all further topics that have no known publisher.
    common_stand_in: Option<PartId>,
    /// It answers no desk, while the recorder may have lacked topics that it did not know of.
    stranger: Option<PartId>,
    /// Whether the recorder is behind on `>`, and the stranger that brings that about if it began before the replay did.
    unnamed_doubt: (bool, Option<PartId>),
    lost_unnamed_at: Option<Duration>,
    contests: Contests,
}

#[derive(Clone, Copy)]
struct Holder {
    id: PartId,
    seq: u64,
}

impl Director {
    pub fn new(script: Script, behind_after: Duration, own_name: String) -> Self {
        let mut succession = Succession::default();
        (0..script.parts.len()).for_each(|id| succession.set_finished(&script.parts, id, false));
        let (notices, roles, picture, holders, behind, stand_ins, common_stand_in) = Default::default();
        let (narrator, has_begun) = (script.parts.len(), false);
        let mut director = Self {
            contests: Contests::among(&script.parts),
            stranger: None,
            unnamed_doubt: (false, None),
            played_out: HashSet::new(),
            script,
            behind_after,
            narrator,
            notices,
            has_begun,
            roles,
            succession,
            picture,
            holders,
            behind,
            stand_ins,
            common_stand_in,
            lost_unnamed_at: None,
        };
        director.add_part(own_name);
        director.with(narrator, |role| role.declare(NOTICE_TOPIC, Kind::plain(NOTICE_TOPIC)));
        director
    }

    pub fn take_steps(&mut self) -> impl Iterator<Item = (PartId, Step)> {
        let (narrator, count) = (self.narrator, if self.has_begun { self.notices.len() } else { 0 });
        self.succession.ready.drain(..).chain(self.notices.drain(..count).map(move |step| (narrator, step)))
    }

    pub fn direct(&mut self, cue: Cue, recorded: Recorded<'_>) -> Result<()> {
        while let Some(due) = self.script.before.first_entry().filter(|it| *it.key() <= cue.line) {
            due.remove().into_iter().try_for_each(|(id, direction)| self.follow(cue, id, direction))?;
        }
        while let Some(due) = self.script.lacking.first_entry().filter(|it| *it.key() <= cue.line) {
            // What was missing may be in no line. The narrator never finishes loading, so no watch of its topics is complete.
            for (topic, lacks) in due.remove() {
                self.with(
                    self.narrator,
                    |role| if lacks { role.declare(&topic, Kind::State) } else { role.retire(&topic) },
                );
            }
        }
        if let Some(may_lack) = self.script.unknown_state.remove(&cue.line) {
            self.doubt_unnamed(may_lack);
        }
        let feeds = std::mem::take(&mut self.script.feeds);
        let outcome = match (feeds.of_member(recorded), feeds.as_played(recorded, &mut None)) {
            (Some((feed, Event::Retired(it))), _) => {
                self.script.part_of(feed).into_iter().for_each(|id| self.retire_unless_kept(id, it.topic, true));
                Ok(())
            }
            (Some(_), _) => Ok(()),
            (None, played) => {
                let is_feed = played.source().is_some_and(|it| feeds.contains(it.publisher));
                let id = played.source().and_then(|it| self.script.part_of(it));
                match played {
                    Recorded::Event(event) => {
                        self.direct_event(cue, id, event, is_feed);
                        Ok(())
                    }
                    Recorded::State(line) => self.direct_state(cue, id, line),
                }
            }
        };
        self.script.feeds = feeds;
        outcome?;
        if let Recorded::State(StateLine::Synced { pattern, .. }) = recorded
            && !self.holders.is_empty()
        {
            // A feed has no successor to remove what its former members were loading.
            let feeds =
                self.roles.keys().copied().filter(|&id| self.script.feeds.contains(&self.script.parts[id].name));
            Vec::from_iter(feeds).into_iter().for_each(|id| self.with(id, |role| role.retire_unloaded(pattern)));
        }
        let due = self.script.after.remove(&cue.line).unwrap_or_default();
        due.into_iter().try_for_each(|(id, direction)| self.follow(cue, id, direction))?;
        // Very many keys may be waiting, and no change makes a publisher ready.
        let is_change = matches!(recorded, Recorded::Event(Event::Message(_)))
            || matches!(recorded, Recorded::State(StateLine::Put { .. } | StateLine::Delete { .. }));
        if (std::mem::take(&mut self.contests.is_reordering_due) || !is_change) && self.has_begun {
            self.restore_order();
        }
        Ok(())
    }

    pub fn narrate(&mut self, at: Duration, recorded: Recorded<'_>) -> Result<()> {
        use StateLine::{Delete, DeletedEarlier, Early, InStep, Put};
        let is_data = matches!(
            recorded,
            Recorded::Event(Event::Message(_))
                | Recorded::State(Put { .. } | Delete { .. } | Early { .. } | DeletedEarlier { .. } | InStep { .. })
        );
        if !is_data {
            let mut payload = Vec::new();
            recording::write(&mut payload, at, recorded)?;
            payload.pop();
            self.notices.push(Step::Publish { topic: NOTICE_TOPIC.to_owned(), payload });
        }
        Ok(())
    }

    pub fn run_out(&mut self) {
        while let Some(id) = self.succession.first_awaited(&self.script.parts) {
            self.roles.remove(&id);
            self.succession.push(&self.script.parts, id, Step::End(Ending::Crash));
        }
    }

    fn follow(&mut self, cue: Cue, id: PartId, direction: Direction) -> Result<()> {
        match direction {
            Direction::Begin => self.open(id),
            Direction::Declare { kind: Kind::State, .. } if self.roles.get(&id).is_some_and(|it| it.is_complete) => {}
            Direction::Declare { topic, kind } => self.declare(id, &topic, kind),
            Direction::Early(line) => self.direct_state(cue, Some(id), &line)?,
            Direction::Complete => {
                let awaits_rival = self.has_loading_rival(id);
                self.with(id, |role| {
                    role.set_doubt(Doubt::RivalIsLoading, "", awaits_rival);
                    role.complete();
                });
                self.await_fetches_if_shared(id);
                self.stop_awaiting_rivals();
                let parts = &self.script.parts;
                self.roles.retain(|&other, role| role.ending.is_none() || parts[other].name != parts[id].name);
            }
            Direction::End(ending) => {
                self.end(id, ending);
                self.stop_awaiting_rivals();
            }
        }
        Ok(())
    }

    fn direct_event(&mut self, cue: Cue, id: Option<PartId>, event: Event<'_>, is_feed: bool) {
        // Desks get the open notices of a crash from that itself.
        let part = id.map(|id| &self.script.parts[id]).filter(|it| !it.closes && !is_feed);
        let is_crash = matches!(event, Event::Loss(it) if it.cause == lineside::Cause::PublisherGone)
            && part.and_then(|it| it.end).is_some_and(|end| end.at <= cue.at)
            && id.is_some_and(|id| self.roles.contains_key(&id) || self.played_out.contains(&id));
        match (event, id) {
            (Event::Message(it), Some(id)) => {
                self.declare(id, it.topic, Kind::plain(it.stream));
                if let Some(&stand_in) = self.stand_ins.get(it.topic).filter(|_| self.behind.contains(it.topic)) {
                    self.with(stand_in, |role| role.steps.push(Step::ShowStall));
                }
                self.with(id, |role| {
                    role.steps.push(Step::Publish { topic: it.topic.into(), payload: it.payload.into() })
                });
            }
            // It gave nothing up. What became of its messages is on the lines that follow.
            (Event::Loss(Loss { cause: lineside::Cause::Overdue, .. }), _) => {}
            (Event::Loss(Loss { stream: Loss::UNNAMED, .. }), _) if !is_crash => self.lose_unnamed(cue),
            // Its life is over, or was never met.
            (Event::Loss(Loss { stream, last: Some(_), .. }), Some(id))
                if self.has_begun && !self.roles.contains_key(&id) =>
            {
                self.with(self.narrator, |role| role.declare(stream, Kind::plain(stream)));
                self.direct_event(cue, Some(self.narrator), event, false);
            }
            (Event::Loss(loss), Some(id)) => {
                // For any other open notice, a plain stream loses one message.
                self.with(id, |role| match loss.last {
                    Some(last) => role.lose(loss.stream, last.0.saturating_sub(loss.first.0) + 1),
                    None if is_crash || role.topics.kind_of(loss.stream) == Some(&Kind::State) => {}
                    None => role.lose(loss.stream, 1),
                });
            }
            (Event::Retired(it), Some(id)) => self.retire_unless_kept(id, it.topic, false),
            (Event::Behind(it), _) if it.topic == Loss::UNNAMED => self.unnamed_doubt.0 = true,
            (Event::Current(it), _) if it.topic == Loss::UNNAMED => {
                std::mem::take(&mut self.unnamed_doubt).1.into_iter().for_each(|id| self.dismiss_stranger(id));
            }
            (Event::Behind(it), _) => {
                self.behind.insert(it.topic.to_owned());
                self.fall_behind(it.topic);
            }
            (Event::Current(it), _) if self.behind.remove(it.topic) => {
                for id in Vec::from_iter(self.roles_with(it.topic).map(|it| it.0)) {
                    self.with(id, |role| role.set_doubt(Doubt::Behind, it.topic, false));
                }
            }
            _ => {}
        }
    }

    fn direct_state(&mut self, cue: Cue, id: Option<PartId>, line: &StateLine) -> Result<()> {
        self.picture.apply(line);
        if let Some((id, Stream { publisher, topic, .. })) = id.zip(line.stream()) {
            let how = Circumstances {
                part: &self.script.parts[id],
                is_first_state: self.holders.get(publisher).is_none_or(|it| !it.contains_key(topic)),
                is_stalled: self.roles.get(&id).is_some_and(Role::is_stalled),
            };
            if let StateLine::DeletedEarlier { stream, key, age_us } = line {
                if self.picture.value(stream, key).is_none() {
                    self.contests.note_earlier_delete(cue.at, (stream, key, *age_us), how)?;
                }
            } else if let Some(step) = self.contests.note(cue.at, line, how)? {
                self.with(self.narrator, |role| role.steps.push(step));
            }
        }
        match (line, id) {
            (StateLine::Early { stream: Stream { topic, .. }, key, seq, value }, Some(id)) => {
                let is_loading = self.roles.get(&id).is_some_and(|it| !it.is_complete);
                if self.script.parts[id].first_sums.get(topic).map_or(is_loading, |sum| seq <= sum) {
                    let value = value.as_ref().map(Value::bytes).transpose()?;
                    self.with(id, |role| role.change_early(topic, *seq, key, value));
                }
            }
            (StateLine::InStep { stream, seq }, Some(id)) => {
                let holder = Holder { id, seq: *seq };
                let former =
                    self.holders.entry(stream.publisher.clone()).or_default().insert(stream.topic.clone(), holder);
                // What was recorded is only how the state differs from that of the last life followed.
                let values = self.picture.values(stream).map(|(key, value)| Ok((key.clone(), value.bytes()?)));
                let (values, is_live) = (values.collect::<Result<_>>()?, self.picture.is_live(stream));
                self.with(id, |role| role.load(&stream.topic, values, !is_live));
                if former.is_some_and(|it| it.seq != *seq) {
                    self.with(id, |role| role.set_doubt(Doubt::MembersDiffer, &stream.topic, false));
                }
            }
            (StateLine::MemberDiffers { member, topic, seq }, _) => {
                let holder = feed_of(member).and_then(|feed| self.holders.get(feed)?.get(topic).copied());
                if let Some(holder) = holder.filter(|it| it.seq == *seq) {
                    self.with(holder.id, |role| role.set_doubt(Doubt::MembersDiffer, topic, true));
                }
            }
            // Only live members are in dispute.
            (StateLine::MemberLost { member, .. }, _) => {
                for (topic, holder) in
                    feed_of(member).and_then(|feed| self.holders.get(feed).cloned()).unwrap_or_default()
                {
                    self.with(holder.id, |role| role.set_doubt(Doubt::MembersDiffer, &topic, false));
                }
            }
            _ => return line.stream().map_or(Ok(()), |stream| self.direct_holder(cue, stream, line)),
        }
        Ok(())
    }

    /// Keys outlive an epoch, so these lines are of whichever life they came from.
    fn direct_holder(&mut self, cue: Cue, stream: &Stream, line: &StateLine) -> Result<()> {
        let Stream { publisher, topic, .. } = stream;
        let Some(holder) = self.holders.get_mut(publisher).and_then(|it| it.get_mut(topic)) else { return Ok(()) };
        let id = holder.id;
        match line {
            StateLine::Put { key, seq: Some(seq), .. } | StateLine::Delete { key, seq: Some(seq), .. } => {
                holder.seq = *seq;
                let value = if let StateLine::Put { value, .. } = line { Some(value.bytes()?) } else { None };
                self.with(id, |role| {
                    if role.keeps(topic) {
                        role.change(topic, key, value);
                        role.set_doubt(Doubt::MembersDiffer, topic, false);
                        role.set_overtaken(topic, key, false);
                    }
                });
            }
            StateLine::Removed(_) | StateLine::OutOfDate { cause: Cause::Retired, .. } => {
                self.holders.get_mut(publisher).and_then(|it| it.remove(topic));
                self.with(id, |role| role.retire(topic));
            }
            StateLine::OutOfDate { .. } | StateLine::Stale(_) | StateLine::Fresh(_) => {
                let end = self.script.parts[id].end;
                let end = end.filter(|_| matches!(line, StateLine::OutOfDate { cause: Cause::EpochEnded, .. }));
                // Desks hear of an end sooner than they would of a stall.
                if end.is_none_or(|end| end.at > cue.at + self.behind_after) {
                    let is_live = self.picture.is_live(stream);
                    self.with(id, |role| role.set_doubt(Doubt::StaleOrOutOfDate, topic, !is_live));
                }
            }
            _ => {}
        }
        Ok(())
    }

    fn declare(&mut self, id: PartId, topic: &str, kind: Kind) {
        if self.roles.get(&id).is_some_and(|it| it.topics.kind_of(topic) != Some(&kind)) {
            self.with(id, |role| role.declare(topic, kind));
            if self.behind.contains(topic) {
                self.fall_behind(topic);
            }
        }
    }

    /// For the subscriber's word of a retirement. State that the watcher has ends with its line, after the last change.
    fn retire_unless_kept(&mut self, id: PartId, topic: &str, only_state: bool) {
        self.with(id, |role| {
            if !(role.keeps(topic) || only_state && matches!(role.topics.kind_of(topic), Some(Kind::Plain { .. }))) {
                role.retire(topic);
            }
        });
        if self.publishers_of(topic).is_empty() {
            self.stand_ins.remove(topic).into_iter().for_each(|id| self.end(id, Ending::Close));
            self.common_stand_in.into_iter().for_each(|id| self.with(id, |role| role.retire(topic)));
        }
    }

    fn roles_with(&self, topic: &str) -> impl Iterator<Item = (PartId, &Role)> {
        self.roles.iter().filter(move |it| it.1.topics.kind_of(topic).is_some()).map(|it| (*it.0, it.1))
    }

    /// Stand-ins are not counted.
    fn publishers_of(&self, topic: &str) -> Vec<PartId> {
        self.roles_with(topic).map(|it| it.0).filter(|&id| id < self.narrator).collect()
    }

    fn add_part(&mut self, name: String) -> PartId {
        self.script.parts.push(Part { name, ..Part::default() });
        self.open(self.script.parts.len() - 1);
        self.script.parts.len() - 1
    }

    fn open(&mut self, id: PartId) {
        let seniority = self.roles.values().map(|it| it.seniority + 1).max().unwrap_or_default();
        self.roles.entry(id).or_default().seniority = seniority;
        let name = self.script.parts[id].name.clone();
        self.with(id, |role| role.open(&name));
    }

    fn end(&mut self, id: PartId, ending: Ending) {
        self.with(id, |role| {
            role.ending = Some(ending);
            role.steps.push(Step::End(ending));
        });
        if self.has_begun {
            self.played_out.insert(id);
        } else {
            self.succession.set_finished(&self.script.parts, id, true);
        }
        if self.has_begun || self.roles.get(&id).is_some_and(|it| !(it.is_complete && it.keeps_any())) {
            self.roles.remove(&id);
        }
    }

    /// Nothing is done for a life that is not being played.
    fn with(&mut self, id: PartId, act: impl FnOnce(&mut Role)) {
        let Some(role) = self.roles.get_mut(&id) else { return };
        act(role);
        let steps = role.steps.drain(..).filter(|_| self.has_begun);
        steps.for_each(|step| self.succession.push(&self.script.parts, id, step));
    }
}
