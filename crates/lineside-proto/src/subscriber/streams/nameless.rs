//! Records that have come before their topics' names, which go by another group and wait for a heartbeat.

use super::Hold;
use crate::wire::Record;

/// Of one epoch, since each page of names goes through them. Any more are dropped, and show as holes.
const MAX_BYTES: usize = 4 << 20;
/// So many are not charged to the hold, where they would crowd a small one.
const FREE_BYTES: usize = 32 << 10;

/// A record, with its bytes apart.
type Kept = (Record<'static>, Box<[u8]>);

#[derive(Debug, Default)]
pub struct Nameless {
    records: Vec<Kept>,
    bytes: usize,
}

impl Nameless {
    #[cold]
    pub fn keep(&mut self, record: &Record<'_>, hold: &mut Hold) {
        let &Record { stamp, topic, position, pieces, bytes } = record;
        let total = self.bytes + cost(bytes);
        if total <= FREE_BYTES || (total <= MAX_BYTES && hold.try_charge(charge(total) - charge(self.bytes))) {
            self.bytes = total;
            self.records.push((Record { stamp, topic, position, pieces, bytes: &[] }, bytes.into()));
        }
    }

    /// Takes out those of the topics before this one.
    pub fn take_before(&mut self, topic: u32, hold: &mut Hold) -> Self {
        let records = Vec::from_iter(self.records.extract_if(.., |it| it.0.topic.0 < topic));
        let bytes: usize = records.iter().map(|it| cost(&it.1)).sum();
        self.records.shrink_to(2 * self.records.len());
        hold.refund(charge(self.bytes) - charge(self.bytes - bytes));
        self.bytes -= bytes;
        Self { records, bytes: 0 }
    }

    pub fn clear(&mut self, hold: &mut Hold) {
        hold.refund(charge(std::mem::take(self).bytes));
    }

    pub fn records(&self) -> impl Iterator<Item = Record<'_>> {
        self.records.iter().map(|(record, bytes)| Record { bytes, ..*record })
    }
}

fn cost(bytes: &[u8]) -> usize {
    size_of::<Kept>() + bytes.len()
}

fn charge(bytes: usize) -> usize {
    bytes.saturating_sub(FREE_BYTES)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::wire::Stamp;
    use crate::{Position, TopicId};

    #[test]
    fn records_without_names_beyond_the_cap_are_dropped_and_the_first_are_kept() {
        let (mut nameless, mut hold) = (Nameless::default(), Hold::new(1 << 30));
        for position in (1..5000).map(Position::start_of) {
            nameless.keep(
                &Record { stamp: Stamp(0), topic: TopicId(0), position, pieces: 1, bytes: &[0; 1000] },
                &mut hold,
            );
        }
        let kept = nameless.take_before(1, &mut hold);
        assert!(kept.records().map(|it| it.position.seq).eq(1..=(MAX_BYTES / cost(&[0; 1000])) as u64));
        assert_eq!(hold.bytes(), 0);
    }

    #[test]
    fn records_without_names_leave_a_small_hold_nearly_empty() {
        let (mut nameless, mut hold) = (Nameless::default(), Hold::new(64 << 10));
        let position = Position::start_of(1);
        let record = Record { stamp: Stamp(0), topic: TopicId(0), position, pieces: 1, bytes: &[0; 1000] };
        (0..100).for_each(|_| nameless.keep(&record, &mut hold));
        assert!(hold.bytes() <= 2 << 10);
        assert!(nameless.take_before(1, &mut hold).records().count() >= 30);
        assert_eq!(hold.bytes(), 0);
    }
}
