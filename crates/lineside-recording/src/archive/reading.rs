//! Reads an archive from any time, and shows its holes.

use std::collections::BTreeMap;
use std::fs::File;
use std::path::Path;
use std::rc::Rc;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, bail, ensure};
use lineside_history::Folder;
use lineside_history::format::{Block, Place, Record, Segment, Time, Unreadable};
use lineside_proto::{Epoch, Event, Message, Seq, Source, TopicKind};

use super::standing::Standing;
use super::{time_of, wall_time};
use crate::recording::{self, Cue, End, Header, Hole, Parsed, Recorded};

/// A replay onto a bus looks this far past its end, to see what became of each epoch.
const LOOK_AHEAD: Duration = Duration::from_secs(15);

/// A recorder that is running writes a block five times as often.
const STALL: Duration = Duration::from_secs(1);

/// An archive as it was when it was opened, though a recorder may go on writing.
pub struct Archive {
    pub header: Header,
    folder: Folder,
    numbers: Vec<u64>,
    /// The first and last that can be read.
    first: Segment,
    last: Segment,
    is_being_written: bool,
}

/// Reads the part between two times.
#[derive(Clone)]
pub struct Reader {
    archive: Rc<Archive>,
    /// The index of the segment that it begins in, and the time of that one's start, from which cues count.
    start: (usize, Time),
    from: Time,
    until: Time,
    /// Whether it ends at the first hole.
    stops_at_holes: bool,
}

/// One pass over the part.
struct Pass<'a, V> {
    reader: &'a Reader,
    members: &'a mut BTreeMap<String, Epoch>,
    visit: V,
    lines: u64,
    /// Of the last line.
    time: Time,
    has_stopped: bool,
    /// The run of the recorder, and how far that has been read.
    reached: Option<(u64, Place)>,
    standing: Standing,
    /// Whether the next opening lines are to be played.
    needs_opening: bool,
    /// After a hole and until then, changes of state add up to nothing.
    lacks_state: bool,
    /// One that has yet to be told, since it lies before the part.
    early_hole: Option<Hole>,
    end: Option<End>,
    payload: Vec<u8>,
}

impl Archive {
    pub fn open(path: &Path) -> Result<Self> {
        Self::find(path)?.context("it has no segment that can be read")
    }

    /// It is `None` if no segment can be read.
    pub fn find(path: &Path) -> Result<Option<Self>> {
        let folder = Folder::open(path)?;
        let is_being_written = File::open(path)?.try_lock_shared().is_err();
        let numbers = Segment::numbers(&folder)?;
        let first = numbers.iter().find_map(|&it| load(&folder, it).transpose()).transpose()?;
        let last = numbers.iter().rev().find_map(|&it| load(&folder, it).transpose()).transpose()?;
        let Some((first, last)) = first.zip(last) else { return Ok(None) };
        let header =
            header_of(&last).context("it is a publisher's history, and was not written by `lineside record`")?;
        ensure!(header.format == recording::FORMAT || header.is_audit(), "a later release has written it");
        Ok(Some(Self { header, folder, numbers, first, last, is_being_written }))
    }

    pub fn beginning(&self) -> SystemTime {
        wall_time(self.first.header.after.time)
    }

    /// Whether a segment that cannot be read comes before that.
    pub fn has_lost_its_beginning(&self) -> bool {
        self.numbers[0] < self.first.number
    }

    /// The same, after its end. A recorder that runs may only be making that one.
    fn has_lost_its_end(&self) -> bool {
        self.numbers.last() > Some(&self.last.number) && !self.is_being_written
    }

    pub fn end(&self) -> SystemTime {
        wall_time(self.last.footer.through.time)
    }

    pub fn read(self, from: Option<SystemTime>, until: Option<SystemTime>, stops_at_holes: bool) -> Result<Reader> {
        let (from, until) = (from.map_or(self.first.header.after.time, time_of), until.map_or(Time::MAX, time_of));
        Ok(Reader { start: self.find_start(from)?, archive: Rc::new(self), from, until, stops_at_holes })
    }

    /// Finds the last segment that begins before `from`, by halving.
    fn find_start(&self, from: Time) -> Result<(usize, Time)> {
        let first = self.numbers.partition_point(|&it| it < self.first.number);
        let (mut start, mut end) = ((first, self.first.header.after.time), self.numbers.len());
        while start.0 + 1 < end {
            let middle = start.0.midpoint(end);
            let found = (middle..end)
                .find_map(|index| self.segment(index).map(|it| Some((index, it?.header.after.time))).transpose());
            match found.transpose()? {
                Some(found) if found.1 < from => start = found,
                _ => end = middle,
            }
        }
        Ok(start)
    }

    fn segment(&self, index: usize) -> Result<Option<Segment>> {
        match self.numbers[index] {
            number if number > self.last.number => Ok(None),
            number if number == self.last.number => Ok(Some(self.last.clone())),
            number => load(&self.folder, number),
        }
    }
}

fn header_of(segment: &Segment) -> Option<Header> {
    serde_json::from_str(&segment.header.name).ok()
}

/// One that is damaged, or has just been deleted, leaves a hole.
fn load(folder: &Folder, number: u64) -> Result<Option<Segment>> {
    match Segment::load(folder, number) {
        Err(Unreadable::Damaged(_)) => Ok(None),
        Err(Unreadable::Io(error)) if error.kind() == std::io::ErrorKind::NotFound => Ok(None),
        outcome => outcome.map(Some).with_context(|| format!("cannot read {}", Segment::file_name(number))),
    }
}

impl Reader {
    pub fn header(&self) -> &Header {
        &self.archive.header
    }

    /// The time from which its cues count.
    pub fn origin(&self) -> SystemTime {
        wall_time(self.start.1)
    }

    /// The same part, from a later time.
    pub fn skipped_to(&self, from: SystemTime) -> Result<Self> {
        Ok(Self { start: self.archive.find_start(time_of(from))?, from: time_of(from), ..self.clone() })
    }

    pub fn each(
        &self,
        members: &mut BTreeMap<String, Epoch>,
        visit: impl FnMut(Cue, Recorded<'_>) -> Result<bool>,
    ) -> Result<End> {
        let (archive, horizon) = (&self.archive, self.until.saturating_add(LOOK_AHEAD.as_nanos() as u64));
        let (standing, early_hole, end, payload) = Default::default();
        let (lines, has_stopped, reached, needs_opening, lacks_state) = (0, false, None, true, false);
        let mut pass = Pass {
            reader: self,
            members,
            visit,
            lines,
            time: self.start.1,
            has_stopped,
            reached,
            standing,
            needs_opening,
            lacks_state,
            early_hole,
            end,
            payload,
        };
        let (mut was_stalled, mut is_partial) = (false, false);
        for index in self.start.0..archive.numbers.len() {
            let Some(segment) = archive.segment(index)? else { continue };
            let (run, mut frames) = (segment.header.epoch, segment.read_from(&archive.folder, |_| false)?);
            is_partial |=
                segment.header.after.time <= self.until && header_of(&segment).is_some_and(|it| it.is_partial);
            pass.begin_segment(run, segment.header.after)?;
            while !pass.has_stopped
                && let Some(block) = frames.next_block()?
            {
                pass.arrive(run, block.after)?;
                let times = block.after.time..block.through.time;
                was_stalled |= times.contains(&self.until) && times.end - times.start > STALL.as_nanos() as u64;
                pass.play(&block).with_context(|| format!("cannot read {}", Segment::file_name(segment.number)))?;
                pass.has_stopped |= block.through.time > horizon;
            }
            pass.arrive(run, segment.footer.through)?;
            if pass.has_stopped {
                break;
            }
        }
        let (at, was_stopped) = (pass.reached.map_or(0, |it| it.1.time).max(pass.time), pass.has_stopped);
        pass.tell_early_hole(self.from)?;
        // With a time to stop at, all that lies between is a hole in any case.
        if self.until == Time::MAX && !was_stopped && archive.has_lost_its_end() {
            return Ok(End::Hole(self.cue_time(at), Hole { from: wall_time(at), until: Hole::UNKNOWN }));
        }
        if is_partial {
            return Ok(End::Partial(self.cue_time(at)));
        }
        if was_stalled && !matches!(pass.end, Some(End::Hole(..))) {
            return Ok(End::Behind(self.cue_time(self.until)));
        }
        let is_whole = was_stopped || at >= self.until || archive.is_being_written;
        Ok(pass.end.unwrap_or(if is_whole { End::Whole(self.cue_time(at)) } else { End::CutShort }))
    }

    fn cue_time(&self, time: Time) -> Duration {
        Duration::from_nanos(time.saturating_sub(self.start.1))
    }
}

impl<V: FnMut(Cue, Recorded<'_>) -> Result<bool>> Pass<'_, V> {
    fn begin_segment(&mut self, run: u64, after: Place) -> Result<()> {
        self.arrive(run, after)?;
        self.needs_opening = std::mem::take(&mut self.lacks_state) || self.lines == 0;
        if self.needs_opening {
            self.forget_standing(after.time)?;
            // Damage in an earlier segment no longer counts.
            self.early_hole.take_if(|_| after.time < self.reader.from);
        }
        Ok(())
    }

    /// What follows comes after this place. There is a hole unless that has been reached.
    fn arrive(&mut self, run: u64, place: Place) -> Result<()> {
        let Some((last_run, last)) = self.reached.replace((run, place)).filter(|_| !self.has_stopped) else {
            return Ok(());
        };
        if (last_run, last.position) == (run, place.position) {
            return Ok(());
        }
        let reader = self.reader;
        (self.end, self.lacks_state, self.needs_opening) = (None, true, false);
        if last.time > reader.until {
            (self.reached, self.has_stopped) = (Some((last_run, last)), true);
            return Ok(());
        }
        let hole = Hole { from: wall_time(last.time), until: wall_time(place.time) };
        if reader.stops_at_holes {
            (self.end, self.has_stopped) = (Some(End::Hole(reader.cue_time(last.time), hole)), true);
            return Ok(());
        }
        self.early_hole = Some(Hole { from: self.early_hole.map_or(hole.from, |it| it.from), ..hole });
        self.tell_early_hole(last.time)?;
        self.forget_standing(last.time)
    }

    fn forget_standing(&mut self, time: Time) -> Result<()> {
        // An audit log must show nothing as told that the desk was not told.
        let is_hidden = self.reader.archive.header.is_audit() && time >= self.reader.from;
        std::mem::take(&mut self.standing).take_back(|it| if is_hidden { Ok(()) } else { self.give(time, it) })
    }

    #[inline]
    fn tell_early_hole(&mut self, time: Time) -> Result<()> {
        let Some(hole) = self.early_hole.take_if(|_| time >= self.reader.from) else { return Ok(()) };
        self.lines += 1;
        let cue = Cue {
            at: self.reader.cue_time(time_of(hole.from).max(self.reader.from)),
            line: self.lines,
            hole: Some(hole),
        };
        self.time = self.time.max(self.reader.from);
        self.has_stopped |= !(self.visit)(cue, Hole::notice())?;
        Ok(())
    }

    #[inline]
    fn give(&mut self, time: Time, recorded: Recorded<'_>) -> Result<()> {
        self.tell_early_hole(time)?;
        if !self.has_stopped {
            (self.lines, self.time) = (self.lines + 1, time);
            self.has_stopped =
                !(self.visit)(Cue { at: self.reader.cue_time(time), line: self.lines, hole: None }, recorded)?;
        }
        Ok(())
    }

    fn play(&mut self, block: &Block) -> Result<()> {
        let (mut place, mut publisher, mut topics) = (block.after, None, Vec::new());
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
                    self.give(place.time, Recorded::Event(Event::Message(message)))?;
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
        self.reached.iter_mut().for_each(|it| it.1 = block.through);
        Ok(())
    }

    fn play_line(&mut self, time: Time, json: &[u8]) -> Result<()> {
        let mut payload = std::mem::take(&mut self.payload);
        let parsed = recording::parse(json, &mut payload, |_, recorded| {
            if self.lacks_state && matches!(recorded, Recorded::State(_)) {
                return Ok(());
            }
            self.standing.note(recorded);
            self.give(time, recorded)
        })?;
        self.payload = payload;
        match parsed {
            Parsed::Visited(outcome) => return outcome,
            Parsed::Member(name, epoch) => _ = self.members.entry(name).or_insert(epoch),
            Parsed::End(end) => self.end = Some(end.moved_to(self.reader.cue_time(time))),
        }
        Ok(())
    }
}
