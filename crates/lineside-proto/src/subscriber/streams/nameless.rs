//! Records that have come before their topics' names, which go by another group and wait for a heartbeat.

use super::Hold;
use crate::wire::Record;

/// Of one epoch, since each page of names goes through them. Any more are dropped, and show as holes.
const MAX_BYTES: usize = 4 << 20;

/// A record, with its bytes apart.
type Kept = (Record<'static>, Box<[u8]>);

#[derive(Debug, Default)]
pub struct Nameless {
    records: Vec<Kept>,
    /// They are charged to the hold.
    bytes: usize,
}

impl Nameless {
    #[cold]
    pub fn keep(&mut self, record: &Record<'_>, hold: &mut Hold) {
        let &Record { stamp, topic, position, pieces, bytes } = record;
        if self.bytes + cost(bytes) <= MAX_BYTES && hold.try_charge(cost(bytes)) {
            self.bytes += cost(bytes);
            self.records.push((Record { stamp, topic, position, pieces, bytes: &[] }, bytes.into()));
        }
    }

    /// Takes out those of the topics before this one.
    pub fn take_before(&mut self, topic: u32, hold: &mut Hold) -> Self {
        let records = Vec::from_iter(self.records.extract_if(.., |it| it.0.topic.0 < topic));
        let bytes = records.iter().map(|it| cost(&it.1)).sum();
        self.records.shrink_to(2 * self.records.len());
        self.bytes -= bytes;
        hold.refund(bytes);
        Self { records, bytes: 0 }
    }

    pub fn clear(&mut self, hold: &mut Hold) {
        hold.refund(std::mem::take(self).bytes);
    }

    pub fn records(&self) -> impl Iterator<Item = Record<'_>> {
        self.records.iter().map(|(record, bytes)| Record { bytes, ..*record })
    }
}

fn cost(bytes: &[u8]) -> usize {
    size_of::<Kept>() + bytes.len()
}
