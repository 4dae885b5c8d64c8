//! Deletes an archive's oldest segments, by size and by [age](lineside_history::retention).
//!
//! It works a little at a time, so that a recorder with many old segments records at once. It learns their sizes first, and
//! then their ages, newest first. What it has yet to learn counts as nothing, so it deletes nothing early.

use std::collections::VecDeque;
use std::io;
use std::time::{Duration, Instant};

use lineside_history::Disk;
use lineside_history::format::{Segment, SegmentWriter, Time};
use lineside_history::retention::Ages;

use super::Keeping;

pub(super) struct Sweeper {
    keeping: Keeping,
    born_at: Time,
    ages: Ages,
    /// The finished segments, oldest first.
    kept: VecDeque<Kept>,
    bytes: u64,
    /// What has been added since the last sweep, less what has been deleted.
    growth: u64,
    /// So many of the oldest have yet to be measured, and so many to be read.
    unmeasured: usize,
    unread: usize,
    has_warned_of_size: bool,
}

struct Kept {
    number: u64,
    size: u64,
    /// Absent if it has not been read, or cannot be. It then goes with the next.
    last_time: Option<Time>,
}

impl Sweeper {
    pub fn new(numbers: Vec<u64>, born_at: Time, keeping: Keeping) -> Self {
        let kept = VecDeque::from_iter(numbers.into_iter().map(|number| Kept { number, size: 0, last_time: None }));
        let (ages, unmeasured, unread) = (Ages::new(born_at), kept.len(), kept.len());
        Self { keeping, born_at, ages, kept, bytes: 0, growth: 0, unmeasured, unread, has_warned_of_size: false }
    }

    /// This run has finished a segment.
    pub fn add(&mut self, segment: &Segment) {
        self.kept.push_back(Kept { number: segment.number, size: segment.size, last_time: Some(segment.last_time()) });
        (self.bytes, self.growth) = (self.bytes + segment.size, self.growth + segment.size);
    }

    /// Does one step at least, if any is due. However slow the disk is, an archive that is over its size does not grow.
    pub fn sweep(&mut self, disk: &dyn Disk, current: Option<&Segment>, longest: Duration) -> io::Result<()> {
        let started = Instant::now();
        while self.growth > 0 && self.delete_one(disk, current)? {}
        self.growth = 0;
        while (self.delete_one(disk, current)? || self.learn_one(disk)) && started.elapsed() < longest {}
        Ok(())
    }

    fn delete_one(&mut self, disk: &dyn Disk, current: Option<&Segment>) -> io::Result<bool> {
        let (now, current_bytes) = current.map_or((self.born_at, 0), |it| (it.last_time(), it.size));
        let age = self.kept.range(self.unread..).find_map(|it| Some(self.ages.of(it.number, it.last_time?, now)));
        let is_old = age.is_some_and(|it| it > self.keeping.age);
        let is_due = is_old || self.bytes + current_bytes > self.keeping.bytes;
        let Some(&Kept { number, size, last_time }) = self.kept.front().filter(|_| is_due) else { return Ok(false) };
        if let Some(age) = age.filter(|_| last_time.is_some() && !is_old && self.keeping.age != Duration::MAX)
            && !std::mem::replace(&mut self.has_warned_of_size, true)
        {
            let age = humantime::format_duration(Duration::from_secs(age.as_secs()));
            (self.keeping.warn)(format!(
                "segments that are only {age} old are being deleted, to keep within the size that was set"
            ));
        }
        match disk.remove(&Segment::file_name(number)) {
            Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
            _ => _ = self.kept.pop_front(),
        }
        (self.bytes, self.growth) = (self.bytes - size, self.growth.saturating_sub(size));
        (self.unmeasured, self.unread) = (self.unmeasured.saturating_sub(1), self.unread.saturating_sub(1));
        Ok(true)
    }

    fn learn_one(&mut self, disk: &dyn Disk) -> bool {
        if let Some(index) = self.unmeasured.checked_sub(1) {
            let kept = &mut self.kept[index];
            kept.size = disk.open(&Segment::file_name(kept.number)).and_then(|it| it.size()).unwrap_or(0);
            (self.bytes, self.unmeasured) = (self.bytes + kept.size, index);
        } else if let Some(index) = self.unread.checked_sub(1) {
            if let Ok(segment) = Segment::load(disk, self.kept[index].number) {
                self.ages.add_earlier(&segment);
                self.kept[index].last_time = Some(segment.last_time());
                // A footer spares every later replay the reading of all that a crash has left.
                if !segment.is_sealed {
                    _ = SegmentWriter::reopen(disk, segment).and_then(|it| it.seal(None));
                }
            }
            self.unread = index;
        } else {
            return false;
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use lineside_history::Folder;
    use lineside_history::format::{Follows, Header, Place};

    use super::*;

    #[test]
    fn a_sweep_stops_when_its_time_is_up_and_later_ones_reach_the_size_limit() {
        let path = tempfile::TempDir::new().unwrap();
        (1..=1000).for_each(|it| std::fs::write(path.path().join(Segment::file_name(it)), [0; 10]).unwrap());
        let folder = Folder::open(path.path()).unwrap();
        let mut sweeper = Sweeper::new(Segment::numbers(&folder).unwrap(), 0, Keeping::new(Duration::MAX, 5000, drop));
        sweeper.sweep(&folder, None, Duration::ZERO).unwrap();
        assert_eq!((sweeper.unmeasured, sweeper.unread), (999, 1000));
        (0..2000).for_each(|_| sweeper.sweep(&folder, None, Duration::ZERO).unwrap());
        assert_eq!(Segment::numbers(&folder).unwrap(), Vec::from_iter(501..=1000));
    }

    #[test]
    fn a_sweep_with_no_time_still_deletes_as_much_as_has_been_added() {
        let path = tempfile::TempDir::new().unwrap();
        let folder = Folder::open(path.path()).unwrap();
        let mut sweeper = Sweeper::new(Vec::new(), 0, Keeping::new(Duration::MAX, 5000, drop));
        for number in 1..=200 {
            let header = Header {
                salt: number,
                name: String::new(),
                process: 1,
                epoch: 1,
                is_member: false,
                born_at: 0,
                follows: Follows::Unknown,
                after: Place { position: 0, time: 0 },
                bus: None,
                clock_ahead: 0,
            };
            sweeper.add(&SegmentWriter::create(&folder, number, header, []).unwrap().seal(None).unwrap());
        }
        assert!(sweeper.bytes > 10_000);
        sweeper.sweep(&folder, None, Duration::ZERO).unwrap();
        assert!(sweeper.bytes <= 5000, "{} bytes are kept", sweeper.bytes);
    }
}
