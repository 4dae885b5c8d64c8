//! The peers that this host's firewall or routes forbid it to answer. A desk can use no message without those answers.

use std::collections::BTreeMap;
use std::net::SocketAddrV4;

use lineside_proto::Instant;

use super::{Datagram, Destination};

/// A desk keeps asking. One stray hello must not fail a close.
const LEAST_REFUSALS: u32 = 3;

/// One is enough to fail a close, so any more are not noted.
const MAX_PEERS: usize = 1024;

#[derive(Default)]
pub(super) struct ShutOut(BTreeMap<SocketAddrV4, Spell>);

struct Spell {
    first_at: Instant,
    last_at: Instant,
    refusals: u32,
}

impl ShutOut {
    pub(super) fn note_refused(&mut self, now: Instant, peer: SocketAddrV4) {
        if self.0.len() < MAX_PEERS || self.0.contains_key(&peer) {
            let spell = self.0.entry(peer).or_insert(Spell { first_at: now, last_at: now, refusals: 0 });
            (spell.last_at, spell.refusals) = (now, spell.refusals.saturating_add(1));
        }
    }

    pub(super) fn note_sent(&mut self, sent: &[Datagram<'_>]) {
        for datagram in sent {
            if let Destination::Peer(peer) = datagram.to {
                self.0.remove(&peer);
            }
        }
    }

    /// Those that have not asked since then have gone.
    pub(super) fn forget_before(&mut self, time: Instant) {
        self.0.retain(|_, spell| spell.last_at >= time);
    }

    /// Names one that has been shut out since this time, or longer.
    pub(super) fn verdict(&self, since: Instant) -> Option<String> {
        let (peer, _) = self.0.iter().find(|(_, it)| it.refusals >= LEAST_REFUSALS && it.first_at <= since)?;
        Some(format!("the kernel has refused every datagram for {peer}; check this host's firewall and routes"))
    }
}
