//! Reads an archive from any time, and shows its holes.

use std::rc::Rc;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, bail, ensure};
use lineside_history::format::{Block, Place, Record, Segment, Time};
use lineside_proto::{Epoch, Event, Message, Seq, Source, TopicKind};

use super::Archive;
use super::standing::Standing;
use crate::evidence::{Flaw, LONGEST_TURN};
use crate::recording::{self, Header, Hole, Item, Parsed, Recorded};
use crate::sink::Sink;
use crate::timeline::{nanos, time_of};

/// A replay onto a bus looks this far past its end, to see what became of each epoch.
const LOOK_AHEAD: Duration = Duration::from_secs(15);

/// Reads the part between two times of the archive's timeline.
#[derive(Clone)]
pub struct Reader {
    pub(crate) archive: Rc<Archive>,
    /// The index of the segment that it begins in, and the time of that one's start, from which cues count.
    start: (usize, Time),
    from: Time,
    until: Time,
    /// It ends at the first hole, and must give the same lines each time.
    is_restaged: bool,
}

/// One pass over the part.
struct Pass<'a, 'b> {
    reader: &'a Reader,
    sink: &'a mut Sink<'b>,
    lines: u64,
    has_stopped: bool,
    /// The run of the recorder, and how far that has been read.
    reached: Option<(u64, Place)>,
    /// The last run whose end has been looked for.
    judged_run: Option<u64>,
    /// What turns the present segment's times into the timeline's.
    shift: Time,
    standing: Standing,
    /// Whether the next opening lines are to be played.
    needs_opening: bool,
    /// After a hole and until then, changes of state add up to nothing.
    lacks_state: bool,
    /// One that has yet to be told, since it lies before the part.
    early_hole: Option<(Time, Time)>,
    payload: Vec<u8>,
}

impl Archive {
    /// The part from the first time at which the wall clock showed `from`, or else all of it.
    pub fn read(self, from: Option<SystemTime>) -> Reader {
        let from = self.timeline.locate(from.map(time_of), None).from;
        self.read_between(from, Time::MAX, false)
    }

    pub(crate) fn read_between(self, from: Option<Time>, until: Time, is_restaged: bool) -> Reader {
        let from = from.unwrap_or(self.beginning());
        Reader { start: self.find_start(from), archive: Rc::new(self), from, until, is_restaged }
    }
}

impl Reader {
    pub fn header(&self) -> &Header {
        &self.archive.header
    }

    /// The time from which its cues count.
    pub(crate) fn origin(&self) -> Time {
        self.start.1
    }

    /// The same part, from a later time.
    pub(crate) fn skipped_to(&self, from: Time) -> Self {
        Self { start: self.archive.find_start(from), from, ..self.clone() }
    }

    /// Says how far the archive has been shown to reach.
    pub(crate) fn each(&self, sink: &mut Sink<'_>) -> Result<Time> {
        let archive = &self.archive;
        let mut pass = Pass {
            reader: self,
            sink,
            lines: 0,
            has_stopped: false,
            reached: None,
            judged_run: None,
            shift: 0,
            standing: Standing::default(),
            needs_opening: true,
            lacks_state: false,
            early_hole: None,
            payload: Vec::new(),
        };
        let mut index = self.start.0;
        while index < archive.numbers.len() && !pass.has_stopped {
            pass.read_segment(index)?;
            index += 1;
            // The run's last segment has whatever later ones found out about this time.
            if pass.sink.judge.is_some() && pass.time() > self.until && !pass.has_stopped {
                index = index.max(archive.last_of_run(index - 1));
                pass.skip_to(index)?;
                break;
            }
        }
        if !pass.has_stopped && pass.time() < archive.end().min(self.until) {
            pass.arrive(0, Place { position: 0, time: archive.end() })?;
        }
        pass.tell_early_hole(self.from)?;
        Ok(pass.time())
    }
}

impl Pass<'_, '_> {
    /// How far it has read.
    fn time(&self) -> Time {
        self.reached.map_or(self.reader.start.1, |it| it.1.time)
    }

    fn moved(&self, place: Place) -> Place {
        Place { time: place.time.wrapping_add(self.shift), ..place }
    }

    /// Reads this segment for the judge alone, if it is of the same run.
    fn skip_to(&mut self, index: usize) -> Result<()> {
        let (archive, reached) = (&self.reader.archive, self.reached);
        let Some((segment, _)) = (index < archive.numbers.len()).then(|| archive.segment(index)).transpose()?.flatten()
        else {
            return Ok(());
        };
        if reached.is_some_and(|it| it.0 == segment.header.epoch) {
            let time = self.time();
            self.sink.judge.iter_mut().for_each(|it| it.note_break(time));
            (self.reached, self.lacks_state) = (None, true);
            self.read_segment(index)?;
            self.reached = self.reached.filter(|it| it.1.time >= time).or(reached);
        }
        Ok(())
    }

    fn read_segment(&mut self, index: usize) -> Result<()> {
        let (reader, archive) = (self.reader, &self.reader.archive);
        let name = Segment::file_name(archive.numbers[index]);
        let opened = archive.segment(index)?.map(|it| (it.0.read_from(&archive.files, |_| false), it));
        let Some((Ok(mut frames), (segment, label))) = opened else {
            ensure!(!reader.is_restaged || !archive.is_deleted(index), "{name} was deleted while it was being read");
            // No later place follows from this one.
            self.reached.get_or_insert((0, Place { position: u64::MAX, time: reader.start.1 }));
            return Ok(());
        };
        self.shift = archive.stretch_at(index).shift;
        let (run, after) = (segment.header.epoch, self.moved(segment.header.after));
        if label.header.is_partial && after.time <= reader.until {
            self.sink.judge.iter_mut().for_each(|it| it.add(Flaw::Partial));
        }
        let is_in_part = after.time <= reader.until && self.moved(segment.footer.through).time >= reader.from;
        if let Some(judge) = self.sink.judge.as_mut().filter(|_| is_in_part)
            && self.judged_run.replace(run) != Some(run)
            && archive.has_lost_end_of_run(index)
        {
            judge.add(Flaw::LostEnd);
        }
        self.begin_segment(run, after)?;
        self.sink.judge.iter_mut().filter(|_| !self.has_stopped).for_each(|it| it.note_header(&label.header));
        while !self.has_stopped
            && let Some(block) = frames.next_block().with_context(|| format!("cannot read {name}"))?
        {
            let (after, through) = (self.moved(block.after), self.moved(block.through));
            self.arrive(run, after)?;
            if !label.header.has_notes() && through.time.saturating_sub(after.time) > nanos(LONGEST_TURN) {
                self.sink.judge.iter_mut().for_each(|it| it.note_pause(after.time, through.time));
            }
            self.play(&block).with_context(|| format!("cannot read {name}"))?;
            self.has_stopped |=
                self.sink.judge.is_none() && through.time > reader.until.saturating_add(nanos(LOOK_AHEAD));
        }
        self.arrive(run, self.moved(segment.footer.through))
    }

    fn begin_segment(&mut self, run: u64, after: Place) -> Result<()> {
        self.arrive(run, after)?;
        self.needs_opening = std::mem::take(&mut self.lacks_state) || self.lines == 0;
        if self.needs_opening && !self.has_stopped {
            self.forget_standing(after.time)?;
            // Damage in an earlier segment no longer counts.
            self.early_hole.take_if(|_| after.time < self.reader.from);
        }
        Ok(())
    }

    /// What follows comes after this place. There is a hole unless that has been reached.
    fn arrive(&mut self, run: u64, place: Place) -> Result<()> {
        if self.has_stopped {
            return Ok(());
        }
        let Some((last_run, last)) = self.reached.replace((run, place)) else { return Ok(()) };
        if (last_run, last.position) == (run, place.position) {
            return Ok(());
        }
        let reader = self.reader;
        if last.time > reader.until {
            // The judge reads on through damage, since later lines may cast doubt on the part.
            if self.sink.judge.is_none() || last_run != run {
                (self.reached, self.has_stopped) = (Some((last_run, last)), true);
            }
            return Ok(());
        }
        (self.lacks_state, self.needs_opening) = (true, false);
        if reader.is_restaged {
            (self.reached, self.has_stopped) = (Some((last_run, last)), true);
            self.sink.last_hole = Some(self.hole(last.time, place.time));
            return Ok(());
        }
        self.sink.judge.iter_mut().for_each(|it| it.note_break(last.time));
        self.early_hole = Some((self.early_hole.map_or(last.time, |it| it.0), place.time));
        self.tell_early_hole(last.time)?;
        self.forget_standing(last.time)
    }

    fn hole(&self, from: Time, until: Time) -> Hole {
        let timeline = &self.reader.archive.timeline;
        Hole { from: timeline.wall_at(from), until: timeline.wall_at(until) }
    }

    fn forget_standing(&mut self, time: Time) -> Result<()> {
        // An audit log must show nothing as told that the desk was not told.
        let is_hidden = self.reader.header().is_audit() && time >= self.reader.from;
        std::mem::take(&mut self.standing)
            .take_back(|it| if is_hidden { Ok(()) } else { self.give(time, Item::Recorded(it)) })
    }

    #[inline]
    fn tell_early_hole(&mut self, time: Time) -> Result<()> {
        let Some((from, until)) = self.early_hole.take_if(|_| time >= self.reader.from) else { return Ok(()) };
        self.lines += 1;
        self.has_stopped |= !self.sink.show_hole(from.max(self.reader.from), self.lines, self.hole(from, until))?;
        Ok(())
    }

    #[inline]
    fn give(&mut self, time: Time, item: Item<'_>) -> Result<()> {
        self.tell_early_hole(time)?;
        if !self.has_stopped {
            self.lines += 1;
            self.has_stopped = !self.sink.give(time, self.lines, item)?;
        }
        Ok(())
    }

    fn play(&mut self, block: &Block) -> Result<()> {
        let (mut place, mut publisher, mut topics) = (self.moved(block.after), None, Vec::new());
        for record in block.records() {
            match record.context("it has a record that this release does not know")? {
                _ if self.has_stopped => return Ok(()),
                Record::Publisher { name, epoch } => publisher = Some(Source { publisher: name, epoch: Epoch(epoch) }),
                Record::Topic(topic) => topics.push((publisher.context("a topic has no publisher")?, topic)),
                Record::Delivery { slot, step, seq, age_us, payload } => {
                    let (source, topic) = topics.get(slot as usize).context("a message has no topic")?;
                    let mut message = Message::new(*source, topic.name, topic.stream, Seq(seq), payload);
                    message.kind = if topic.is_state { TopicKind::State } else { TopicKind::Plain };
                    (message.age, place) = (Duration::from_micros(age_us), place.after(step));
                    self.give(place.time, Item::Recorded(Recorded::Event(Event::Message(message))))?;
                }
                Record::Line { step, is_opening, json } => {
                    place = place.after(step);
                    if self.needs_opening || !is_opening {
                        self.play_line(place.time, json)?;
                    }
                }
                _ => bail!("it has a record of a publisher's history"),
            }
        }
        ensure!(place.position <= block.through.position, "a block has more than it says");
        let through = self.moved(block.through);
        self.reached.iter_mut().filter(|_| !self.has_stopped).for_each(|it| it.1 = through);
        Ok(())
    }

    fn play_line(&mut self, time: Time, json: &[u8]) -> Result<()> {
        let mut payload = std::mem::take(&mut self.payload);
        let parsed = recording::parse(json, &mut payload, |_, item| {
            if self.lacks_state && matches!(item, Item::Recorded(Recorded::State(_))) {
                return Ok(());
            }
            self.standing.note(item);
            self.give(time, item)
        })?;
        self.payload = payload;
        match parsed {
            Parsed::Visited(outcome) => return outcome,
            Parsed::Member(name, epoch) => _ = self.sink.members.entry(name).or_insert(epoch),
            Parsed::End(_, end) => self.sink.judge.iter_mut().for_each(|it| it.note_end(time, end)),
        }
        Ok(())
    }
}
