//! Finds out whether *trains*, the datagrams that UDP segmentation offload sends as one packet, reach every desk.
//!
//! A veth or a virtual machine's card passes a train on uncut, and Linux's multicast routing then drops it as too long.
//! So may a firewall or a policer. The sender gets no error. So when a publisher that makes trains has had much to send
//! again, it sends trains of filler, each followed by a single datagram. A desk that gets only those complains, and the
//! publisher then sends every datagram by itself. No message is at stake in a trial.
//!
//! ```text
//! | 'T' | 'p', a piece of a train, or 'q', the question after one | zeros, to the longest datagram |
//! | 'T' | 'm': trains are missing |
//! ```

use std::collections::{BTreeMap, HashMap};
use std::net::SocketAddrV4;
use std::time::Duration;

use lineside_proto::{Destination, Group, Instant, Purpose};

use crate::transport::{BATCH, Datagram};

/// No packet of the protocol begins with it.
const MARKER: u8 = b'T';
pub(super) const PIECE: [u8; 2] = [MARKER, b'p'];
pub(super) const QUESTION: [u8; 2] = [MARKER, b'q'];
pub(super) const COMPLAINT: [u8; 2] = [MARKER, b'm'];

/// A desk complains once it has missed so many trains in a row. If a tenth of all packets are lost at random, and
/// each train whole, that happens once in 10,000 trials.
const MISSES: u8 = 4;

/// A trial sends each group so many trains, in case a question or a complaint is lost.
const ROUNDS: usize = MISSES as usize + 2;

/// With a label and a seal on each piece, that is still one train. The short rest of a longer one might pass alone.
const MOST_TRAIN_BYTES: usize = 60_000;

/// Between two trains of a trial, and between two trials.
const TRAIN_INTERVAL: Duration = Duration::from_millis(2);
const TRIAL_INTERVAL: Duration = Duration::from_secs(1);

/// A trial waits until as many bytes as one of its rounds takes have gone in trains, and as many have been sent again. Each
/// trial that brings no complaint doubles that, up to this factor. So trials add a sixteenth at most to lasting repairs.
const MOST_CAUTION: usize = 16 * ROUNDS;

/// While trains are given up, the last trial is repeated this often. They are taken up again once three bring no complaint.
const RETRIAL_INTERVAL: Duration = Duration::from_secs(10);
const GIVEN_UP_FOR: Duration = Duration::from_secs(35);

/// A desk complains to one publisher no more often than this, so that forged questions amplify little.
const COMPLAINT_INTERVAL: Duration = Duration::from_millis(200);

/// As many publishers as a desk follows. Addresses can be forged.
const MOST_PUBLISHERS: usize = 1024;

#[inline]
pub(super) fn is_frame(datagram: &[u8]) -> bool {
    datagram.first() == Some(&MARKER)
}

/// A publisher's side.
pub(super) struct Trials {
    piece_bytes: usize,
    /// How many pieces each group's longest train would make, since the last trial began.
    longest: BTreeMap<Group, usize>,
    /// The bytes that have gone in trains since then, and those that have been sent again.
    train_bytes: usize,
    resent_bytes: usize,
    caution: usize,
    /// The trains of the last trial, how many it has yet to send, and when it last sent one.
    trains: Vec<(Group, usize)>,
    unsent: usize,
    sent_at: Option<Instant>,
    given_up_until: Instant,
}

impl Trials {
    pub(super) fn new(piece_bytes: usize) -> Self {
        let (longest, train_bytes, resent_bytes, trains, unsent, sent_at, given_up_until) = Default::default();
        Self { piece_bytes, longest, train_bytes, resent_bytes, caution: 1, trains, unsent, sent_at, given_up_until }
    }

    pub(super) fn piece_bytes(&self) -> usize {
        self.piece_bytes
    }

    pub(super) fn allow_trains(&self, now: Instant) -> bool {
        now >= self.given_up_until
    }

    /// A batch of the protocol's has been sent.
    pub(super) fn note_sent(&mut self, batch: &[Datagram<'_>], has_trains: bool) {
        let resent = batch.iter().filter(|it| matches!(it.purpose, Purpose::Repair | Purpose::CatchUp));
        self.resent_bytes = self.resent_bytes.saturating_add(resent.map(|it| it.bytes.len()).sum());
        if !has_trains {
            return;
        }
        for run in batch.chunk_by(|a, b| a.to == b.to && a.bytes.len() >= b.bytes.len()) {
            if let [Datagram { to: Destination::Group(group), .. }, _, ..] = run {
                let bytes: usize = run.iter().map(|it| it.bytes.len()).sum();
                let pieces = self.longest.entry(*group).or_default();
                *pieces = bytes
                    .div_ceil(self.piece_bytes)
                    .min(MOST_TRAIN_BYTES / self.piece_bytes)
                    .clamp(2, BATCH)
                    .max(*pieces);
                self.train_bytes = self.train_bytes.saturating_add(bytes);
            }
        }
    }

    /// The train that is due, if one is: its group, and how many pieces it has.
    pub(super) fn poll(&mut self, now: Instant) -> Option<(Group, usize)> {
        let has_passed = |interval| self.sent_at.is_none_or(|at| now - at >= interval);
        if self.unsent == 0 && !self.allow_trains(now) && has_passed(RETRIAL_INTERVAL) {
            self.unsent = ROUNDS * self.trains.len();
        } else if self.unsent == 0 && self.allow_trains(now) && has_passed(TRIAL_INTERVAL) && self.is_trial_earned() {
            self.trains = Vec::from_iter(std::mem::take(&mut self.longest));
            (self.unsent, self.train_bytes, self.resent_bytes) = (ROUNDS * self.trains.len(), 0, 0);
            self.caution = (2 * self.caution).min(MOST_CAUTION);
        } else if self.unsent == 0 || !has_passed(TRAIN_INTERVAL) {
            return None;
        }
        (self.unsent, self.sent_at) = (self.unsent - 1, Some(now));
        Some(self.trains[self.unsent % self.trains.len()])
    }

    fn is_trial_earned(&self) -> bool {
        let (earned, pieces) = (self.train_bytes.min(self.resent_bytes), || self.longest.values().map(|it| it + 1));
        earned > 0 && earned >= self.caution * self.piece_bytes * pieces().sum::<usize>()
    }

    /// Says whether trains are given up because of this. A complaint counts only as the answer to a recent question.
    pub(super) fn hear(&mut self, now: Instant, frame: &[u8]) -> bool {
        if frame != COMPLAINT || self.sent_at.is_none_or(|at| now - at >= TRIAL_INTERVAL) {
            return false;
        }
        let is_news = self.allow_trains(now);
        (self.given_up_until, self.unsent, self.caution) = (now + GIVEN_UP_FOR, 0, 1);
        is_news
    }
}

/// A desk's side: for each publisher, how many questions have come since a piece, and when it may next be complained to.
#[derive(Default)]
pub(super) struct Misses(HashMap<SocketAddrV4, (u8, Instant)>);

impl Misses {
    /// Says whether to complain.
    pub(super) fn hear(&mut self, now: Instant, from: SocketAddrV4, frame: &[u8]) -> bool {
        if self.0.len() >= MOST_PUBLISHERS {
            self.0.clear();
        }
        let (misses, quiet_until) = self.0.entry(from).or_default();
        *misses = if frame.starts_with(&PIECE) { 0 } else { misses.saturating_add(1) };
        // The first question after a piece is that train's own.
        let complains = frame.starts_with(&QUESTION) && *misses > MISSES && now >= *quiet_until;
        if complains {
            *quiet_until = now + COMPLAINT_INTERVAL;
        }
        complains
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PUBLISHER: SocketAddrV4 = SocketAddrV4::new(std::net::Ipv4Addr::LOCALHOST, 1);

    /// A publisher that sends a train of ten datagrams each millisecond, and as many repairs if it is asked for them.
    struct Path {
        trials: Trials,
        desk: Misses,
        now: Instant,
        trial_datagrams: usize,
    }

    impl Path {
        fn new() -> Self {
            Self { trials: Trials::new(1000), desk: Misses::default(), now: Instant::default(), trial_datagrams: 0 }
        }

        /// Returns for how many of the milliseconds trains were allowed.
        fn run(&mut self, millis: u32, has_repairs: bool, mut passes_train: impl FnMut() -> bool) -> u32 {
            let data = Datagram { to: Destination::Group(Group(1)), purpose: Purpose::Data, bytes: &[0; 1000] };
            let repair = Datagram { to: Destination::Peer(PUBLISHER), purpose: Purpose::Repair, ..data };
            let mut allowed = 0;
            for _ in 0..millis {
                self.now += Duration::from_millis(1);
                let has_trains = self.trials.allow_trains(self.now);
                allowed += u32::from(has_trains);
                self.trials.note_sent(&[data; 10], has_trains);
                self.trials.note_sent(&[repair; 10][..if has_repairs { 10 } else { 0 }], has_trains);
                let Some((_, pieces)) = self.trials.poll(self.now) else { continue };
                self.trial_datagrams += pieces + 1;
                if passes_train() {
                    self.desk.hear(self.now, PUBLISHER, &PIECE);
                }
                if self.desk.hear(self.now, PUBLISHER, &QUESTION) {
                    self.trials.hear(self.now, &COMPLAINT);
                }
            }
            allowed
        }
    }

    #[test]
    fn trains_are_given_up_for_as_long_as_the_path_drops_them() {
        let mut path = Path::new();
        assert!(path.run(1000, true, || false) <= 20);
        assert_eq!(path.run(100_000, false, || false), 0);
        assert!(path.run(40_000, false, || true) >= 5000);
    }

    #[test]
    fn a_path_without_repairs_is_never_tried() {
        let mut path = Path::new();
        assert_eq!((path.run(10_000, false, || true), path.trial_datagrams), (10_000, 0));
    }

    #[test]
    fn a_path_that_loses_three_trains_in_four_keeps_them_and_is_seldom_tried() {
        let (mut path, mut turns) = (Path::new(), (0..4).cycle());
        assert_eq!(path.run(60_000, true, || turns.next() == Some(0)), 60_000);
        assert!(path.trial_datagrams <= 60 * ROUNDS * 11, "{}", path.trial_datagrams);
    }

    #[test]
    fn a_desk_that_comes_later_behind_such_a_path_is_found_within_a_second() {
        let mut path = Path::new();
        path.run(60_000, true, || true);
        assert!(path.run(2000, true, || false) <= 1020);
    }

    #[test]
    fn a_complaint_that_answers_no_question_is_ignored() {
        let mut path = Path::new();
        path.trials.hear(path.now, &COMPLAINT);
        assert_eq!(path.run(10, false, || true), 10);
    }
}
