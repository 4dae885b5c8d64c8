//! One copy of what the desks keep. A thousand full holds and rings would not fit in the machine, but have the same records.
//!
//! A record is shared only with one that equals it in every byte, so each desk gets back exactly what it put in, and a
//! record that the bus has damaged still reaches the checker.

use std::hash::BuildHasher;
use std::ops::Range;
use std::sync::{Arc, Mutex, OnceLock, Weak};

use dashmap::DashMap;
use lineside_proto::wire::Record;
use lineside_proto::{Spill, SpilledRun, Subscriber};
use lineside_workload::Stamp;
use rustc_hash::FxBuildHasher;
use smallvec::SmallVec;

/// Whole messages are kept in pages of so many consecutive ones, so that a desk needs nothing for each.
const PAGE_MESSAGES: u64 = 64;

/// Desks that read a packet within about so many others of each other share it.
const LATEST_PACKETS: usize = 1 << 17;

/// By a hash of their first bytes.
type LatestPackets = Box<[Mutex<Arc<[u8]>>]>;

/// The pages that some desk holds.
type Pages = DashMap<Key, Weak<Page>, FxBuildHasher>;

#[derive(Clone, Debug)]
pub(crate) struct SharedSpill {
    /// A little is quicker kept in the desk's own buffers.
    unshared_bytes: usize,
    pages: Arc<Pages>,
    packets: Arc<OnceLock<LatestPackets>>,
}

/// Where to look for a record's equal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Key {
    Messages {
        stream: u32,
        life: u16,
        page: u64,
    },
    /// A piece of a large message does not say whose it is, so it has a page to itself.
    Alone {
        hash: u64,
    },
}

#[derive(Debug)]
struct Page {
    key: Key,
    /// Each is filled by the first desk to hold it.
    slots: Box<[OnceLock<Kept>]>,
    pages: Arc<Pages>,
}

#[derive(Debug)]
struct Kept {
    /// The record without its bytes.
    header: Record<'static>,
    bytes: Box<[u8]>,
}

#[derive(Debug)]
struct Run {
    pages: Arc<Pages>,
    stretches: SmallVec<[(Arc<Page>, Range<u8>); 2]>,
}

impl SharedSpill {
    pub fn new(unshared_bytes: usize) -> Self {
        Self { unshared_bytes, pages: Arc::default(), packets: Arc::default() }
    }

    pub fn serve(&self, subscriber: &mut Subscriber) {
        subscriber.spill_beyond(self.unshared_bytes, Arc::new(self.clone()));
    }
}

impl Spill for SharedSpill {
    fn begin_run(&self) -> Box<dyn SpilledRun> {
        Box::new(Run { pages: self.pages.clone(), stretches: SmallVec::new() })
    }

    fn keep_packet(&self, records: &[u8]) -> Arc<[u8]> {
        let packets = self.packets.get_or_init(|| (0..LATEST_PACKETS).map(|_| Mutex::default()).collect());
        let mut latest = packets[glance(records) as usize % LATEST_PACKETS].lock().expect("a panic ends the run");
        if **latest != *records {
            *latest = records.into();
        }
        latest.clone()
    }
}

impl SpilledRun for Run {
    fn push(&mut self, record: &Record<'_>) {
        if let Some((page, slots)) = self.stretches.last_mut()
            && record.pieces == 1
            && page.keeps(slots.end, record)
        {
            slots.end += 1;
            return;
        }
        let (key, slot) = place(record);
        let mut page = find_page(&self.pages, key);
        if !page.keeps(slot, record) {
            page = Page::new(&self.pages, key);
            assert!(page.keeps(slot, record), "a new page is empty");
        }
        self.stretches.push((page, slot..slot + 1));
    }

    fn records(&self) -> Box<dyn Iterator<Item = Record<'_>> + '_> {
        let slots = self.stretches.iter().flat_map(|(page, slots)| &page.slots[slots.start.into()..slots.end.into()]);
        Box::new(slots.map(|slot| slot.get().expect("it was filled when it was pushed").record()))
    }
}

/// A record's page, and its slot there.
fn place(record: &Record<'_>) -> (Key, u8) {
    let seq = record.position.seq;
    match Stamp::verify(record.bytes, seq) {
        Some(Stamp { stream, life, .. }) => {
            (Key::Messages { stream: stream as u32, life, page: seq / PAGE_MESSAGES }, (seq % PAGE_MESSAGES) as u8)
        }
        None => (Key::Alone { hash: glance(record.bytes) ^ seq }, 0),
    }
}

/// A hash of the first bytes, which nearly always tells two payloads or packets apart.
fn glance(bytes: &[u8]) -> u64 {
    FxBuildHasher.hash_one(&bytes[..bytes.len().min(32)])
}

fn find_page(pages: &Arc<Pages>, key: Key) -> Arc<Page> {
    let mut entry = pages.entry(key).or_default();
    entry.upgrade().unwrap_or_else(|| {
        let page = Page::new(pages, key);
        *entry = Arc::downgrade(&page);
        page
    })
}

impl Page {
    fn new(pages: &Arc<Pages>, key: Key) -> Arc<Self> {
        let slots = if matches!(key, Key::Messages { .. }) { PAGE_MESSAGES } else { 1 };
        Arc::new(Self { key, slots: (0..slots).map(|_| OnceLock::new()).collect(), pages: pages.clone() })
    }

    /// Fills the slot if it is empty, and says whether it has this very record.
    #[inline]
    fn keeps(&self, slot: u8, record: &Record<'_>) -> bool {
        let keep = || Kept { header: Record { bytes: &[], ..*record }, bytes: record.bytes.into() };
        self.slots.get(usize::from(slot)).is_some_and(|slot| slot.get_or_init(keep).record() == *record)
    }
}

impl Drop for Page {
    fn drop(&mut self) {
        self.pages.remove_if(&self.key, |_, page| page.strong_count() == 0);
    }
}

impl Kept {
    #[inline]
    fn record(&self) -> Record<'_> {
        Record { bytes: &self.bytes, ..self.header }
    }
}

#[cfg(test)]
mod tests {
    use lineside_proto::{Position, TopicId, wire};
    use lineside_workload::{Plan, Scale, Workload};

    use super::*;

    /// The first 200 messages of a stream.
    fn payloads() -> Vec<Vec<u8>> {
        let text = "duration_s = 3\nfeed = [{ name = 'f', publishers = 1, racks = [0, 0], topics = 1, rate = 1000 }]\n\
                    desks = [{ name = 'd', count = 1, racks = [0, 0], topics = 1 }]\nregions = ['r']";
        let schedule = Plan::new(&Workload::parse(text).unwrap(), Scale::default()).schedule(0, 0, 0);
        let payload = |message: lineside_workload::Scheduled| {
            let mut payload = Vec::new();
            message.write_payload(&mut payload);
            payload
        };
        schedule.take(200).map(payload).collect()
    }

    fn records(payloads: &[Vec<u8>]) -> Vec<Record<'_>> {
        let (stamp, topic) = (wire::Stamp(5), TopicId(0));
        let record = |(seq, bytes)| Record { stamp, topic, position: Position { seq, piece: 0 }, pieces: 1, bytes };
        (1..).zip(payloads.iter().map(Vec::as_slice)).map(record).collect()
    }

    fn hold(shared: &SharedSpill, records: &[Record<'_>]) -> Box<dyn SpilledRun> {
        let mut run = shared.begin_run();
        records.iter().for_each(|record| run.push(record));
        assert!(run.records().eq(records.iter().copied()));
        run
    }

    #[test]
    fn runs_that_overlap_share_their_bytes_until_the_last_is_dropped() {
        let (shared, payloads) = (SharedSpill::new(0), payloads());
        let records = records(&payloads);
        let runs = [hold(&shared, &records), hold(&shared, &records[70..])];
        let addresses = |run: usize| runs[run].records().map(|record| record.bytes.as_ptr());
        assert!(addresses(0).skip(70).eq(addresses(1)));
        assert_eq!(shared.pages.len(), 4);
        drop(runs);
        assert!(shared.pages.is_empty());
    }

    #[test]
    fn packets_are_shared_only_if_they_are_equal_to_the_end() {
        let (shared, mut packet) = (SharedSpill::new(0), [7; 100]);
        let first = shared.keep_packet(&packet);
        assert!(Arc::ptr_eq(&first, &shared.keep_packet(&packet)));
        packet[99] = 8;
        assert_eq!((&*shared.keep_packet(&packet), &*first), (&packet[..], &[7; 100][..]));
    }

    #[test]
    fn a_damaged_record_comes_back_damaged_and_only_to_its_own_desk() {
        let (sound, mut damaged) = (payloads(), payloads());
        damaged[100][20] ^= 1;
        let (sound, mut damaged) = (records(&sound), records(&damaged));
        damaged[150].stamp.0 += 1;
        for order in [[&sound, &damaged], [&damaged, &sound]] {
            let shared = SharedSpill::new(0);
            let runs = order.map(|records| hold(&shared, records));
            assert!(runs[0].records().eq(order[0].iter().copied()));
        }
    }
}
