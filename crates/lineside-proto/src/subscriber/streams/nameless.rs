//! Records that have come before their topics' names, which go by another group and wait for a heartbeat.

use crate::wire::Record;

/// Of one epoch. Any more are dropped, and show as holes.
const MAX_BYTES: usize = 32 << 10;

#[derive(Debug, Default)]
pub struct Nameless {
    /// Each with its bytes apart.
    records: Vec<(Record<'static>, Box<[u8]>)>,
    bytes: usize,
}

impl Nameless {
    #[cold]
    pub fn keep(&mut self, record: &Record<'_>) {
        let &Record { stamp, topic, position, pieces, bytes } = record;
        let total = self.bytes + size_of::<(Record<'_>, Box<[u8]>)>() + bytes.len();
        if total <= MAX_BYTES {
            self.bytes = total;
            self.records.push((Record { stamp, topic, position, pieces, bytes: &[] }, bytes.into()));
        }
    }

    pub fn records(&self) -> impl Iterator<Item = Record<'_>> {
        self.records.iter().map(|(record, bytes)| Record { bytes, ..*record })
    }
}
