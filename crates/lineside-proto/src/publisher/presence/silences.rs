//! Epochs that have fallen silent without closing, and have yet to be shown dead.
//!
//! A crash and a partition give a witness the same silence, so the time when it last heard an epoch is only the earliest
//! at which that can have died. The latest is when its host says that its port is closed, or when a successor is born.

use std::collections::BTreeMap;
use std::net::SocketAddrV4;
use std::time::Duration;

use compact_str::CompactString;

use crate::time::ms;
use crate::{Epoch, Instant};

/// Beyond this many, the one that has been silent for longest is given up.
const MAX_SILENCES: usize = 512;

/// The wait between two checks is an eighth of the silence so far, within these limits.
const SHORTEST_WAIT: Duration = ms(250);
const LONGEST_WAIT: Duration = Duration::from_secs(30);

/// A refusal that is read later than this after its check has more likely waited for us.
const LONGEST_ROUND_TRIP: Duration = ms(200);

#[derive(Debug)]
struct Silence {
    name: CompactString,
    address: SocketAddrV4,
    since: Instant,
    checks: u32,
    checked_at: Instant,
}

#[derive(Debug, Default)]
pub struct Silences(BTreeMap<Epoch, Silence>);

impl Silences {
    pub fn begin(&mut self, epoch: Epoch, name: &str, address: SocketAddrV4, since: Instant) {
        if self.0.len() == MAX_SILENCES {
            let longest = self.0.iter().min_by_key(|(_, it)| it.since).map(|(&epoch, _)| epoch);
            longest.map(|epoch| self.0.remove(&epoch));
        }
        self.0.insert(epoch, Silence { name: name.into(), address, since, checks: 0, checked_at: since });
    }

    /// It has been heard again.
    pub fn end(&mut self, epoch: Epoch) {
        self.0.remove(&epoch);
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The next epoch whose port should be checked now.
    pub fn poll_check(&mut self, now: Instant) -> Option<(Epoch, SocketAddrV4)> {
        let wait = |it: &Silence| ((it.checked_at - it.since) / 8).clamp(SHORTEST_WAIT, LONGEST_WAIT);
        let (&epoch, due) = self.0.iter_mut().find(|(_, it)| it.checks == 0 || now - it.checked_at >= wait(it))?;
        (due.checks, due.checked_at) = (due.checks + 1, now);
        Some((epoch, due.address))
    }

    /// A check of this port has been refused. Returns each epoch that may have lived on unheard, and until when.
    pub fn hear_refusal(&mut self, now: Instant, address: SocketAddrV4) -> Vec<(Epoch, Instant)> {
        let dead = self.0.extract_if(.., |_, it| it.address == address && it.checks > 0);
        // If the first check is refused, the path was open as the silence began.
        let unreached = dead.filter(|(_, it)| it.checks > 1);
        unreached.map(|(epoch, it)| (epoch, now.min(it.checked_at + LONGEST_ROUND_TRIP))).collect()
    }

    /// A new epoch has answered. Returns those whose name or port it has taken, and which may have lived until its birth.
    pub fn hear_successor(&mut self, name: &str, address: SocketAddrV4) -> Vec<Epoch> {
        let replaced = self.0.extract_if(.., |_, it| it.name == name || it.address == address);
        replaced.filter(|(_, it)| it.checks > 0).map(|(epoch, _)| epoch).collect()
    }
}
