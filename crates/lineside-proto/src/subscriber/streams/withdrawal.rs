//! Takes the young messages of dropped topics back out of the inbox. Its cost follows those messages alone.

use super::{GRACE, Inbox, Streams};
use crate::Instant;
use crate::subscriber::freshness::PublisherClock;

impl Streams {
    /// A subscription with this pattern has ended. Only a topic's last events go, or a notice would follow a silent gap.
    pub fn withdraw(&mut self, now: Instant, pattern: &str, clock: &PublisherClock, inbox: &mut Inbox) {
        let (directory, mut withdrawn, mut spots) = (&self.directory, Vec::new(), Vec::new());
        for topic in directory.names_matching(pattern) {
            let is_kept = directory.is_wanted(topic) || directory.is_retired(topic) || self.refusals.contain(topic);
            let Some(stream) = directory.stream_of(topic).filter(|_| !is_kept) else { continue };
            for (spot, seq) in inbox.choose_last(self.slot, topic, |stamp| clock.age(now, stamp.uptime()) <= GRACE) {
                withdrawn.push((stream, directory.base_of(topic) + seq));
                spots.push(spot);
            }
        }
        withdrawn.sort_unstable();
        for of_stream in withdrawn.chunk_by(|a, b| a.0 == b.0) {
            self.streams[of_stream[0].0.index()].withdraw(&Vec::from_iter(of_stream.iter().map(|it| it.1)));
        }
        spots.sort_unstable();
        inbox.remove(&spots);
    }
}
