//! How old a folder's segments are, for deletion by age. Histories, archives and audit logs all count it here.
//!
//! A wall clock that is wrong at a start looks like a long time switched off, and a deletion cannot be undone. So age is
//! counted in *running time*: the time for which writers have had the folder, by their monotonic clocks. That is never more
//! than the true age, whatever the wall clock has shown.

use std::time::Duration;

use rustc_hash::FxHashMap;

use crate::format::{Segment, Time};

/// The running time since the end of each segment.
#[derive(Debug)]
pub struct Ages {
    /// When this run began, by its own clock.
    born_at: Time,
    /// For the segments of earlier runs, by number: the age when this run began.
    earlier: FxHashMap<u64, u64>,
    /// For the oldest of those: the process that wrote it, when that began, when the segment ended, and its age.
    oldest: Option<(u64, Time, Time, u64)>,
}

impl Ages {
    /// For a run whose clock showed `born_at` when it began.
    pub fn new(born_at: Time) -> Self {
        Self { born_at, earlier: FxHashMap::default(), oldest: None }
    }

    /// Takes the segments of earlier runs, newest first. Any may be left out.
    pub fn add_earlier(&mut self, segment: &Segment) {
        let (header, ended_at) = (&segment.header, segment.last_time());
        let age = self.oldest.map_or(0, |(process, born_at, next_ended_at, age)| {
            age.saturating_add(next_ended_at.saturating_sub(if process == header.process { ended_at } else { born_at }))
        });
        self.earlier.insert(segment.number, age);
        self.oldest = Some((header.process, header.born_at, ended_at, age));
    }

    /// The age, when this run's clock shows `now`, of the segment with this number, whose last time is `ended_at`.
    /// It must be one of this run, or have been added.
    pub fn of(&self, number: u64, ended_at: Time, now: Time) -> Duration {
        Duration::from_nanos(match self.earlier.get(&number) {
            Some(age) => age.saturating_add(now.saturating_sub(self.born_at)),
            None => now.saturating_sub(ended_at),
        })
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;
    use crate::Folder;
    use crate::store::{Contents, Options, Writer};

    const HOUR: Duration = Duration::from_secs(3600);

    /// Runs a publisher with a `history_age` of 24 hours, and gives the numbers of the segments that are left.
    fn run(folder: &tempfile::TempDir, wall_clock_hours: u32, hours: u32) -> Vec<u64> {
        let disk = Arc::new(Folder::open(folder.path()).unwrap());
        let options = Options {
            epoch: 1 + Segment::numbers(&*disk).unwrap().last().unwrap_or(&0),
            run: None,
            born_at: (HOUR * wall_clock_hours).as_nanos() as u64,
            keep_for: HOUR * 24,
            keep_bytes: 1 << 30,
            waiting_bytes: 1 << 20,
        };
        let mut writer = Writer::new(Contents::open(disk.clone(), "bus", "box", false).unwrap(), options);
        writer.write(Duration::ZERO).unwrap();
        writer.store().close(HOUR * hours);
        writer.finish(HOUR * hours).unwrap();
        Segment::numbers(&*disk).unwrap()
    }

    #[test]
    fn a_wrong_clock_at_a_start_deletes_nothing_early() {
        let folder = tempfile::TempDir::new().unwrap();
        assert_eq!(run(&folder, 1000, 1), [1]);
        assert_eq!(run(&folder, 9000, 1), [1, 2]);
        assert_eq!(run(&folder, 1002, 1), [1, 2, 3]);
    }

    #[test]
    fn age_adds_up_over_runs() {
        let folder = tempfile::TempDir::new().unwrap();
        let left = [0, 100, 50, 9000, 300].map(|start| run(&folder, 1000 + start, 10));
        assert_eq!(left[2..], [[1, 2, 3], [2, 3, 4], [3, 4, 5]]);
    }
}
