//! Reads a whole recording and writes its script: which lives there were, and when each had which topic.

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use anyhow::Result;
use lineside::{Epoch, Event, Loss, Source};
use lineside_proto::topic;
use lineside_recording::recording::{Cue, Recorded, Recording};
use lineside_recording::state_output::{Cause, StateLine, Stream};

use super::feeds::RecordedFeeds;
use super::lifetime::Lifetime;
use super::loading::{Completeness, Loading};
use super::script::{Direction, Part, Script, unrecorded_topic};
use super::step::{Ending, Kind, PartId, Topics};
use super::unknown::UnknownTopics;

/// A recorder meets a running publisher within this time, both as a subscriber and as a watcher.
const MEETING_TIME: Duration = Duration::from_secs(1);

/// No change that was recorded after `until` is played.
pub fn cast(open: impl Fn() -> Result<Recording>, until: Duration) -> Result<Script> {
    let (feeds, mut recording, mut casting) =
        (RecordedFeeds::find(open()?)?, open()?, Casting { until, ..Casting::default() });
    casting.completeness.patterns = recording.header.patterns.clone();
    let mut unknown = UnknownTopics::default();
    recording.each(|cue, recorded| {
        if let Recorded::Event(event) = recorded
            && cue.at <= until
            && feeds.of_member(recorded).is_none()
        {
            unknown.note(cue, event);
        }
        match feeds.of_member(recorded) {
            Some((feed, event)) => casting.note_member(cue, feed, event),
            None => casting.note(cue, feeds.as_played(recorded, &mut None), &feeds),
        }
        Ok(true)
    })?;
    let kept = casting.script.parts.iter().flat_map(|it| it.first_sums.keys()).collect();
    let lacking = casting.completeness.lasting_gaps(&kept);
    Ok(Script { feeds, lacking, unknown_state: unknown.finish(), ..casting.finish() })
}

#[derive(Default)]
struct Casting {
    script: Script,
    until: Duration,
    lives: Vec<Life>,
    /// The lives of each name, in the order in which lines first named them.
    namesakes: BTreeMap<String, Vec<PartId>>,
    /// The last of each name that the subscriber met, and that the watcher followed.
    met: HashMap<String, PartId>,
    followed: HashMap<String, PartId>,
    /// The latest epoch of each member.
    members: HashMap<String, Epoch>,
    /// By name, a life that has shown itself only by removing the topics of the last.
    unnamed: HashMap<String, PartId>,
    /// By name, a life that was loading state, of which nothing has been in step since.
    loaders: BTreeMap<String, PartId>,
    /// By name and topic, the life whose keys the watcher has.
    holders: HashMap<String, HashMap<String, PartId>>,
    /// The last life known to have each topic, and the lines at which the recorder fell behind on one with none.
    owners: HashMap<String, PartId>,
    ownerless: HashMap<String, Vec<u64>>,
    completeness: Completeness,
}

#[derive(Default)]
struct Life {
    named_at: Cue,
    time: Lifetime,
    loading: Loading,
    topics: Topics,
    /// The line at which each name was last retired, and what it had been.
    retired: HashMap<String, (Cue, Option<Kind>)>,
    /// The lines that need a topic of which no line has yet said what it is.
    unknown_topics: BTreeMap<String, Vec<u64>>,
    /// The same for a topic of a stream, and whether that surely lost messages.
    unknown_streams: BTreeMap<String, (Vec<u64>, bool)>,
    /// The line of each topic's first picture.
    first_pictures: HashMap<String, u64>,
    /// Since it was last in step.
    is_out_of_date: bool,
    /// If no line names it: the life whose topics were removed.
    guessed_from: Option<PartId>,
}

impl Casting {
    fn note(&mut self, cue: Cue, recorded: Recorded<'_>, feeds: &RecordedFeeds) {
        // A notice may name a life that was never heard, and so removed nothing.
        if let Recorded::Event(Event::Loss(it)) = recorded
            && self.script.part_of(it.source).is_none()
        {
            self.completeness.note_stranger(cue);
            let id = self.add_life(cue, it.source.publisher);
            self.script.ids.entry(it.source.publisher.to_owned()).or_default().insert(it.source.epoch, id);
        }
        // The recorder may have heard the last run's members close after it heard the next run's begin.
        if let Recorded::Event(Event::NewEpoch(it)) = recorded
            && feeds.contains(it.publisher)
        {
            let id = self.life_of(cue, it);
            self.lives[id].time.has_closed = false;
        }
        match (recorded, recorded.source().map(|it| self.life_of(cue, it))) {
            (Recorded::Event(Event::Behind(it)), _) => {
                if self.owners.get(it.topic).is_none_or(|&id| self.lives[id].time.is_given_up()) {
                    self.ownerless.entry(it.topic.to_owned()).or_default().push(cue.line);
                }
            }
            (Recorded::Event(event), Some(id)) => self.note_event(cue, id, event),
            (Recorded::State(StateLine::Synced { pattern, publishers }), _) => {
                self.completeness.note_synced(cue, pattern, !(publishers.is_empty() && self.followed.is_empty()));
                for &id in self.followed.values() {
                    self.lives[id].loading.note_synced(cue, pattern, &self.completeness);
                }
                // Before any state, this line may have been held back since long ago.
                while self.completeness.is_whole()
                    && !self.followed.is_empty()
                    && let Some((name, loader)) = self.loaders.pop_first()
                {
                    // The watcher may never have met the loader. A made-up successor would end the staleness of its crash.
                    if self.lives[loader].time.has_closed || self.met.get(&name) != Some(&loader) {
                        self.note_successor_loaded(cue, &name, loader);
                    }
                }
            }
            (Recorded::State(StateLine::Unsynced { pattern }), _) => self.completeness.note_unsynced(cue, pattern),
            (Recorded::State(StateLine::Unreadable { .. }), _) => self.completeness.note_stranger(cue),
            (Recorded::State(StateLine::Removed(stream)), _) => self.note_removed(cue, stream, feeds),
            (Recorded::State(line), Some(id)) => self.note_state(cue, id, line),
            (_, None) => {}
        }
    }

    fn note_member(&mut self, cue: Cue, feed: Source<'_>, event: Event<'_>) {
        let id = self.life_of(cue, feed);
        match event {
            // Only of state, which the watcher merges.
            Event::Retired(it) if self.lives[id].topics.kind_of(it.topic) == Some(&Kind::State) => {
                self.note_retired(cue, id, it.topic)
            }
            Event::NewEpoch(it) => {
                let former = self.members.insert(it.publisher.to_owned(), it.epoch);
                former.into_iter().for_each(|epoch| self.lives[id].time.drop_member(epoch));
            }
            _ => {}
        }
        self.lives[id].time.note_member(cue, event);
    }

    fn note_event(&mut self, cue: Cue, id: PartId, event: Event<'_>) {
        match event {
            Event::NewEpoch(_) | Event::Back(_) => self.note_heard(cue, id),
            Event::NameConflict(it) => {
                self.note_heard(cue, id);
                for &id in &self.namesakes[it.publisher] {
                    self.lives[id].time.is_twin |= !self.lives[id].time.is_given_up();
                }
            }
            Event::Message(it) => {
                self.note_heard(cue, id);
                if !matches!(self.lives[id].topics.kind_of(it.topic), Some(Kind::Plain { stream }) if stream == it.stream)
                {
                    self.note_plain_topic(cue, id, it.topic, it.stream);
                }
            }
            Event::Loss(loss) => self.note_loss(cue, id, loss),
            Event::Retired(it) => self.note_retired(cue, id, it.topic),
            Event::Silent(_) => self.lives[id].time.note_silent(cue),
            Event::Closed(_) => self.lives[id].time.note_end(cue, Ending::Close),
            _ => {}
        }
    }

    fn note_heard(&mut self, cue: Cue, id: PartId) {
        let (name, time) = (&self.script.parts[id].name, &mut self.lives[id].time);
        if time.met_at.is_none() {
            self.met.insert(name.clone(), id);
        }
        time.is_twin |= self.met.get(name).is_some_and(|&last| last != id);
        time.note_heard(cue);
    }

    fn note_loss(&mut self, cue: Cue, id: PartId, loss: Loss<'_>) {
        let life = &mut self.lives[id];
        let is_replaced = !life.time.is_twin && self.met.get(loss.source.publisher).is_some_and(|&last| last != id);
        if loss.last.is_none() && loss.cause == lineside::Cause::PublisherGone {
            life.time.note_open_notice(cue);
        } else if life.time.first.is_some() && !is_replaced {
            life.time.note_busy(cue);
        }
        if loss.stream == Loss::UNNAMED || life.topics.first_of(loss.stream).is_some() {
            return;
        }
        match (
            loss.topic.filter(|it| life.topics.kind_of(it).is_none() && *it != loss.stream),
            life.retired.get(loss.stream),
        ) {
            (_, Some((_, Some(Kind::State)))) => {}
            (Some(topic), _) => self.note_plain_topic(cue, id, topic, loss.stream),
            (None, _) => {
                life.loading.note_named(cue, loss.stream, &self.completeness);
                let line = self.first_need(cue, id, loss.stream);
                let (lines, has_lost) = self.lives[id].unknown_streams.entry(loss.stream.to_owned()).or_default();
                lines.push(line);
                *has_lost |= loss.last.is_some();
            }
        }
    }

    fn note_plain_topic(&mut self, cue: Cue, id: PartId, topic: &str, stream: &str) {
        let (line, life) = (self.first_need(cue, id, topic), &mut self.lives[id]);
        life.topics.add(topic, Kind::plain(stream));
        life.loading.missing.remove(stream);
        let earlier = life
            .unknown_topics
            .remove(topic)
            .into_iter()
            .flatten()
            .chain(life.unknown_streams.remove(stream).unwrap_or_default().0);
        earlier.chain([line]).for_each(|line| self.declare_at(line, id, topic, Kind::plain(stream)));
    }

    fn note_retired(&mut self, cue: Cue, id: PartId, topic: &str) {
        let life = &mut self.lives[id];
        life.time.note_busy(cue);
        life.loading.missing.remove(topic);
        let declared = life.topics.remove(topic);
        let kind = declared.clone().or_else(|| life.retired.get(topic)?.1.clone());
        if declared.is_none() && kind != Some(Kind::State) {
            let line = self.first_need(cue, id, topic);
            match kind.clone() {
                Some(kind) => self.declare_at(line, id, topic, kind),
                None => self.lives[id].unknown_topics.entry(topic.to_owned()).or_default().push(line),
            }
        }
        self.lives[id].retired.insert(topic.to_owned(), (cue, kind));
        self.owners.remove(topic);
    }

    /// This line is the first to say that a life has a topic. `Behind` names no publisher, so it may have been of that.
    fn first_need(&mut self, cue: Cue, id: PartId, topic: &str) -> u64 {
        self.owners.insert(topic.to_owned(), id);
        let earliest = self.earliest_line(id, topic);
        self.ownerless.remove(topic).into_iter().flatten().find(|&line| line >= earliest).unwrap_or(cue.line)
    }

    fn earliest_line(&self, id: PartId, topic: &str) -> u64 {
        self.lives[id].retired.get(topic).map_or(self.lives[id].named_at.line, |it| it.0.line + 1)
    }

    fn declare_at(&mut self, line: u64, id: PartId, topic: &str, kind: Kind) {
        self.script.before.entry(line).or_default().push((id, Direction::Declare { topic: topic.to_owned(), kind }));
    }

    fn note_state(&mut self, cue: Cue, id: PartId, line: &StateLine) {
        let life = &mut self.lives[id];
        match line {
            StateLine::Put { seq: Some(_), .. } | StateLine::Delete { seq: Some(_), .. } => life.time.note_busy(cue),
            StateLine::OutOfDate { cause: Cause::Retired, .. } => life.time.note_busy(cue),
            StateLine::OutOfDate { cause, .. } => {
                life.is_out_of_date = true;
                if *cause == Cause::EpochEnded {
                    life.time.note_no_longer_followed(cue);
                }
            }
            StateLine::InStep { stream, seq } => self.note_in_step(cue, id, stream, *seq),
            StateLine::Early { stream, seq, .. } if life.first_pictures.contains_key(&stream.topic) => {
                let is_summed = *seq <= self.script.parts[id].first_sums[&stream.topic];
                let picture = life.first_pictures[&stream.topic];
                if is_summed
                    && cue.at <= self.until
                    && life.retired.get(&stream.topic).is_none_or(|it| it.0.line < picture)
                {
                    self.script.before.entry(picture).or_default().push((id, Direction::Early(line.clone())));
                }
            }
            // Changes are written after the other events that came with them.
            StateLine::Early { stream, .. } if life.retired.get(&stream.topic).is_some_and(|it| it.0.at == cue.at) => {
                life.unknown_topics.remove(&stream.topic);
                let (retirement, kind) = life.retired.get_mut(&stream.topic).expect("it is retired");
                *kind = Some(Kind::State);
                let declare = Direction::Declare { topic: stream.topic.clone(), kind: Kind::State };
                let directions = [declare, Direction::Early(line.clone())].map(|it| (id, it));
                self.script.before.entry(retirement.line).or_default().extend(directions);
            }
            StateLine::Early { stream, .. } | StateLine::Put { stream, .. } | StateLine::Stale(stream)
                if !life.first_pictures.contains_key(&stream.topic) =>
            {
                if matches!(line, StateLine::Early { seq: 1, .. }) {
                    life.loading.note_first_change(cue, &stream.topic);
                }
                life.loading.note_named(cue, &stream.topic, &self.completeness);
                let is_loading = life.loading.finished_at().is_none();
                if is_loading {
                    life.time.note_busy(cue);
                    self.loaders.insert(stream.publisher.clone(), id);
                }
                let is_new = life.topics.kind_of(&stream.topic) != Some(&Kind::State);
                if is_new {
                    self.note_state_topic(cue, id, &stream.topic, is_loading);
                }
            }
            _ => {}
        }
    }

    fn note_in_step(&mut self, cue: Cue, id: PartId, Stream { publisher, topic, .. }: &Stream, sum: u64) {
        let holders = self.holders.entry(publisher.clone()).or_default();
        if self.lives[id].loading.finished_at().is_none() {
            // The watcher would have removed those that this life does not have.
            let kept = holders.iter().filter(|it| !self.lives[*it.1].time.is_twin).map(|it| it.0.clone());
            let kept = Vec::from_iter(kept);
            self.lives[id].loading.missing.extend(kept);
        }
        holders.insert(topic.clone(), id);
        self.loaders.remove(publisher);
        // It lives on, so it was no successor that removed its topics.
        self.unnamed.retain(|_, guess| self.lives[*guess].guessed_from != Some(id));
        let last = self.followed.insert(publisher.clone(), id);
        let was_another = last.is_some_and(|last| last != id && !self.lives[last].first_pictures.is_empty());
        let life = &mut self.lives[id];
        life.time.is_twin |= was_another && !life.first_pictures.is_empty();
        life.time.note_followed(cue);
        life.is_out_of_date = false;
        if !life.first_pictures.contains_key(topic) {
            life.first_pictures.insert(topic.clone(), cue.line);
            self.script.parts[id].first_sums.insert(topic.clone(), sum);
            let was_loaded = life.loading.note_first_picture(cue, topic, sum, &self.completeness);
            self.note_state_topic(cue, id, topic, was_loaded);
        }
    }

    /// One that is being loaded keeps desks from being complete, for as long as the recorder was not.
    fn note_state_topic(&mut self, cue: Cue, id: PartId, topic: &str, is_being_loaded: bool) {
        self.first_need(cue, id, topic);
        let life = &mut self.lives[id];
        life.topics.add(topic, Kind::State);
        life.unknown_topics.remove(topic);
        life.unknown_streams.remove(topic);
        if is_being_loaded {
            let line = self.completeness.until(topic).max(self.earliest_line(id, topic));
            self.declare_at(line.min(cue.line), id, topic, Kind::State);
        }
    }

    fn note_removed(&mut self, cue: Cue, Stream { publisher, topic, .. }: &Stream, feeds: &RecordedFeeds) {
        if let Some(&id) = self.followed.get(publisher) {
            self.lives[id].loading.missing.remove(topic);
        }
        let Some(holders) = self.holders.get_mut(publisher) else { return };
        let Some(holder) = holders.remove(topic) else { return };
        if !self.lives[holder].is_out_of_date || feeds.contains(publisher) {
            self.lives[holder].time.note_busy(cue);
        } else if holders.is_empty() {
            self.note_successor_loaded(cue, publisher, holder);
        }
    }

    /// Only a life that has finished loading removes the topics of an earlier one. It need have none of its own.
    fn note_successor_loaded(&mut self, cue: Cue, name: &str, earlier: PartId) {
        let lives = self.namesakes[name].iter().copied().filter(|&id| self.lives[id].guessed_from.is_none());
        let last = lives.max_by_key(|&id| self.lives[id].time.rank());
        if last == Some(earlier) && !self.lives[earlier].is_out_of_date && !self.lives[earlier].time.is_given_up() {
            return;
        }
        let successor = last.filter(|&id| id != earlier && !self.lives[id].time.is_given_up()).unwrap_or_else(|| {
            let id = self.add_life(cue, name);
            self.unnamed.insert(name.to_owned(), id);
            self.lives[id].guessed_from = Some(earlier);
            id
        });
        self.lives[successor].time.note_busy(cue);
        self.lives[successor].loading.note_finished(cue);
        if self.lives[earlier].time.has_lapsed || self.lives[successor].guessed_from.is_none() {
            self.followed.insert(name.to_owned(), successor);
        }
    }

    fn life_of(&mut self, cue: Cue, source: Source<'_>) -> PartId {
        self.script.part_of(source).unwrap_or_else(|| {
            let unnamed = self.unnamed.remove(source.publisher);
            let unnamed = unnamed.filter(|&id| cue.at <= self.lives[id].named_at.at + MEETING_TIME);
            let id = unnamed.unwrap_or_else(|| self.add_life(cue, source.publisher));
            self.lives[id].guessed_from = None;
            self.script.ids.entry(source.publisher.to_owned()).or_default().insert(source.epoch, id);
            id
        })
    }

    fn add_life(&mut self, cue: Cue, name: &str) -> PartId {
        let id = self.lives.len();
        self.lives.push(Life { named_at: cue, ..Life::default() });
        self.script.parts.push(Part { name: name.to_owned(), ..Part::default() });
        self.namesakes.entry(name.to_owned()).or_default().push(id);
        id
    }

    fn finish(mut self) -> Script {
        let patterns = std::mem::take(&mut self.completeness.patterns);
        for id in 0..self.lives.len() {
            for (stream, (lines, has_lost)) in std::mem::take(&mut self.lives[id].unknown_streams) {
                // Desks are told of a loss only if they want a topic of its stream, whose own name may match no pattern.
                let is_hidden = !patterns.iter().any(|it| topic::matches(it, &stream));
                let made_up = patterns.iter().filter(|_| is_hidden).find_map(|it| unrecorded_topic(it, lines[0]));
                if made_up.is_some() {
                    self.lives[id].loading.missing.remove(&stream);
                }
                let topic = made_up.filter(|_| has_lost).unwrap_or_else(|| stream.clone());
                lines.into_iter().for_each(|line| self.declare_at(line, id, &topic, Kind::plain(&stream)));
            }
            for (topic, lines) in std::mem::take(&mut self.lives[id].unknown_topics) {
                lines.into_iter().for_each(|line| self.declare_at(line, id, &topic, Kind::plain(&topic)));
            }
        }
        let declarations = std::mem::take(&mut self.script.before);
        std::mem::take(&mut self.namesakes).into_values().for_each(|ids| self.line_up(ids));
        for (line, directions) in declarations {
            for (id, direction) in directions {
                // A quiet topic may be named only by the notices of a crash.
                let line = self.script.parts[id].end.map_or(line, |end| end.line.min(line));
                self.script.before.entry(line).or_default().push((id, direction));
            }
        }
        self.script
    }

    /// Writes down the beginnings and ends of the lives of one name.
    fn line_up(&mut self, mut ids: Vec<PartId>) {
        // A life that was only out of reach may have retired those topics itself.
        let is_real = |life: &Life| life.guessed_from.is_none_or(|it| self.lives[it].time.had_ended_by(life.named_at));
        ids.retain(|&id| self.lives[id].time.first.is_some() && is_real(&self.lives[id]));
        ids.sort_by_key(|&id| self.lives[id].time.rank());
        // Twins that were running before the recorder are met in any order. Its watcher follows the younger in the end.
        let was_running = |&&id: &&PartId| self.lives[id].time.is_twin && self.lives[id].named_at.at <= MEETING_TIME;
        let twins = ids.iter().take_while(was_running).count();
        let beginnings = Vec::from_iter(ids.iter().enumerate().map(|(at, &id)| {
            let together = if at < twins { &ids[..twins] } else { &[id][..] };
            together.iter().map(|&id| self.lives[id].named_at).min_by_key(|it| it.line).expect("it has one")
        }));
        ids[..twins].sort_by_key(|&id| self.lives[id].loading.finished_at());
        for (at, &id) in ids.iter().enumerate() {
            let (life, part) = (&self.lives[id], &mut self.script.parts[id]);
            let end = life.time.end(beginnings.get(at + 1).copied());
            (part.rank, (part.end, part.outlasts_rank)) = (life.time.rank().unwrap_or_default(), end.unzip());
            self.script.before.entry(beginnings[at].line).or_default().push((id, Direction::Begin));
            part.was_running = beginnings[at].at <= MEETING_TIME;
            part.closes = life.time.closes() || life.guessed_from.is_some();
            let ending = if part.closes { Ending::Close } else { Ending::Crash };
            let complete = life.loading.complete_at().map(|line| (line, Direction::Complete));
            for (line, direction) in complete.into_iter().chain(part.end.map(|it| (it.line, Direction::End(ending)))) {
                self.script.after.entry(line).or_default().push((id, direction));
            }
        }
    }
}
