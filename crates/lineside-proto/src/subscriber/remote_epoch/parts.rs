//! The parts that deal with one epoch, and what can be read from them.

use std::net::SocketAddrV4;

use compact_str::CompactString;
use xxhash_rust::xxh3::xxh3_128;

use super::admission::Admission;
use super::discovery::Discovery;
use super::introduction::Introduction;
use super::lifecycle::Lifecycle;
use super::live_reception::LiveReception;
use super::receipt_state::ReceiptState;
use super::recovery::Recovery;
use crate::subscriber::desk::Desk;
use crate::subscriber::path::Path;
use crate::subscriber::presence::{Contact, Directory, Liveness, RequestTimeout, Standing};
use crate::subscriber::streams::{EpochNotices, Streams, Survey};
use crate::wire::{Heartbeat, Tag};
use crate::{Epoch, Instant, Source};

/// After this many unanswered hellos (about 200 ms), the publisher counts as unresponsive.
pub(super) const CLOCK_HELLOS: u32 = 6;

#[derive(Debug)]
pub(in crate::subscriber) struct RemoteEpoch {
    pub epoch: Epoch,
    pub name: CompactString,
    pub name_hash: u128,
    pub life: Lifecycle,
    pub admission: Admission,
    pub live: LiveReception,
    pub recovery: Recovery,
    pub discovery: Discovery,
    pub contact: Contact,
    pub liveness: Liveness,
    pub survey: Survey,
    pub path: Path,
    pub(super) bus: Tag,
    /// Something has come during its silence, so it is worth a hello.
    pub(super) has_stirred: bool,
    /// A heartbeat's later pages, and changes of subscriptions, are followed up together, since that goes through every stream.
    pub(super) needs_follow_up: bool,
    #[cfg(test)]
    pub follow_ups: usize,
    #[cfg(test)]
    pub reckonings: usize,
    #[cfg(test)]
    pub reviews: usize,
    pub(super) notices: EpochNotices,
    pub(super) streams: Streams,
    pub(super) receipt: ReceiptState,
    pub(super) request_timeout: RequestTimeout,
    pub(super) wake_at: Instant,
}

impl RemoteEpoch {
    pub fn new(
        now: Instant,
        slot: usize,
        epoch: Epoch,
        beat: &Heartbeat<'_>,
        address: SocketAddrV4,
        desk: &mut Desk,
    ) -> Self {
        let is_merged = desk.merger.admit(slot, beat);
        let mut streams = Streams::new(slot);
        (streams.is_member, streams.awaits_merge) = (is_merged, is_merged);
        let mut survey = Survey::default();
        survey.is_merged = is_merged;
        let mut contact = Contact::new(now, desk.came_at, address, beat.uptime, &mut desk.rng);
        // A member's history may trail another member's live messages, and one that has closed may be about to leave.
        contact.has_past_elsewhere = desk.reads_histories && beat.keeps_history && !is_merged && !beat.has_closed();
        Self {
            epoch,
            name: beat.name.into(),
            name_hash: xxh3_128(beat.name.as_bytes()),
            life: Lifecycle::new(now),
            admission: Admission::default(),
            live: LiveReception::new(now, *address.ip(), beat, &desk.groups),
            recovery: Recovery::new(now),
            contact,
            discovery: Discovery::new(Introduction::new(beat, desk), &mut desk.rng),
            liveness: Liveness::new(desk.came_at),
            survey,
            path: Path::default(),
            bus: beat.bus,
            has_stirred: false,
            needs_follow_up: false,
            #[cfg(test)]
            follow_ups: 0,
            #[cfg(test)]
            reckonings: 0,
            #[cfg(test)]
            reviews: 0,
            notices: EpochNotices::new(slot),
            streams,
            receipt: ReceiptState::default(),
            request_timeout: RequestTimeout::default(),
            wake_at: now,
        }
    }

    #[inline]
    pub fn source(&self) -> Source<'_> {
        Source { publisher: &self.name, epoch: self.epoch }
    }

    #[inline]
    pub fn directory(&self) -> &Directory {
        &self.streams.directory
    }

    pub fn streams(&self) -> &Streams {
        &self.streams
    }

    pub fn may_lack_wanted_names(&self) -> bool {
        self.streams.name_scan.may_lack_wanted(self.directory().topic_count(), self.discovery.lookup.declared)
    }

    pub fn is_over(&self) -> bool {
        self.life.is_over()
    }

    /// Whether it has its turn and is being heard.
    pub fn is_live(&self) -> bool {
        self.life.standing == Standing::Current && !self.liveness.is_silent()
    }

    pub fn lingers(&self, now: Instant) -> bool {
        self.liveness.leaves_at().is_some_and(|at| now <= at)
    }

    pub fn is_announced(&self) -> bool {
        self.notices.is_announced()
    }

    pub fn deadline(&self) -> Instant {
        self.wake_at.min(self.recovery.forecast_due_at)
    }

    /// About how many desks follow it. One that has not answered may be forged, and has none.
    pub fn proven_audience(&self) -> u16 {
        self.contact.token().map_or(0, |_| self.recovery.catch_up.audience)
    }

    pub(super) fn lacks_names(&self) -> bool {
        self.directory().topic_count() < self.discovery.lookup.declared
    }

    /// Whether its topics may have moved on without us.
    pub fn is_stale(&self) -> bool {
        self.liveness.is_silent() || self.request_timeout.has_expired()
    }
}
