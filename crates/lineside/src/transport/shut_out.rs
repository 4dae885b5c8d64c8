//! The peers that this host's firewall or routes forbid it to answer. A desk can use no message without those answers.

use std::collections::BTreeMap;
use std::net::SocketAddrV4;
use std::time::Duration;

use lineside_proto::Instant;

use super::{Datagram, Destination, Purpose};

/// A desk keeps asking. One stray hello must not fail a close.
const LEAST_REFUSALS: u32 = 3;

/// One is enough to fail a close, so any more are not noted.
const MAX_PEERS: usize = 1024;

#[derive(Default)]
pub(super) struct ShutOut(BTreeMap<SocketAddrV4, Spell>);

#[derive(Default)]
struct Spell {
    first_at: Instant,
    last_at: Instant,
    refusals: u32,
    /// When the first message that the peer has had no way to use was sent.
    first_message_at: Option<Instant>,
    /// That message's window has passed. The spell is then remembered though the peer is answered again.
    has_outlasted: bool,
    /// The peer has been sent messages by unicast, or would have been. Another publisher, or a tool, has lost none.
    needs_messages: bool,
}

impl Spell {
    fn note(&mut self, datagram: &Datagram<'_>, peer: SocketAddrV4) -> Option<String> {
        self.needs_messages |= datagram.purpose != Purpose::Control;
        (self.has_outlasted && self.needs_messages).then(|| explain_loss(peer))
    }
}

impl ShutOut {
    /// Returns the problem, if a desk has been shut out for the whole of some message's window.
    pub(super) fn note_refused(
        &mut self,
        now: Instant,
        peer: SocketAddrV4,
        datagram: &Datagram<'_>,
        window: Duration,
    ) -> Option<String> {
        if self.0.len() == MAX_PEERS && !self.has(peer) {
            return None;
        }
        let spell = self.0.entry(peer).or_insert(Spell { first_at: now, ..Spell::default() });
        (spell.last_at, spell.refusals) = (now, spell.refusals.saturating_add(1));
        spell.has_outlasted |=
            spell.refusals >= LEAST_REFUSALS && spell.first_message_at.is_some_and(|at| now - at >= window);
        spell.note(datagram, peer)
    }

    pub(super) fn has(&self, peer: SocketAddrV4) -> bool {
        self.0.contains_key(&peer)
    }

    /// Returns the same, if such a peer only now shows that it is a desk which lacks messages.
    pub(super) fn note_sent(&mut self, now: Instant, sent: &[Datagram<'_>]) -> Option<String> {
        let mut problem = None;
        for datagram in sent {
            if let Destination::Peer(peer) = datagram.to
                && let Some(mut spell) = self.0.remove(&peer).filter(|it| it.has_outlasted)
            {
                problem = problem.or(spell.note(datagram, peer));
                self.0.insert(peer, Spell { refusals: 0, ..spell });
            }
        }
        if sent.iter().any(|it| it.purpose == Purpose::Data) {
            self.0.values_mut().for_each(|spell| _ = spell.first_message_at.get_or_insert(now));
        }
        problem
    }

    /// Returns the same, if one of these desks is such a peer. It does not ask for messages that have expired.
    pub(super) fn find_desk(&self, desks: &[SocketAddrV4]) -> Option<String> {
        desks.iter().copied().find(|desk| self.0.get(desk).is_some_and(|it| it.has_outlasted)).map(explain_loss)
    }

    /// Those that have not asked since then have gone.
    pub(super) fn forget_before(&mut self, time: Instant) {
        self.0.retain(|_, spell| spell.last_at >= time);
    }

    /// Names one that has been shut out since this time, or longer.
    pub(super) fn verdict(&self, since: Instant) -> Option<String> {
        let (peer, _) = self.0.iter().find(|(_, it)| it.refusals >= LEAST_REFUSALS && it.first_at <= since)?;
        Some(explain(*peer))
    }
}

fn explain_loss(peer: SocketAddrV4) -> String {
    format!("for longer than the window, {}", explain(peer))
}

fn explain(peer: SocketAddrV4) -> String {
    format!("the kernel has refused every datagram for {peer}; check this host's firewall and routes")
}
