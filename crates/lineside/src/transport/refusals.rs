//! Datagrams that the kernel would not send. Each spell of that is logged once. A close fails for one that has not ended,
//! or that kept a message on this host for its whole window. Whether desks got the rest is for their receipts to say.

use std::io;
use std::time::Duration;

use lineside_proto::Instant;

use super::{Datagram, Destination, Purpose};
use crate::log;

/// Refusals that begin later than this into a close came after desks had had time to ask for what they lacked.
const TIME_TO_ASK: Duration = Duration::from_secs(1);

/// A spell is over, for the log, once nothing has been refused for this long.
const QUIET: Duration = Duration::from_secs(1);

pub(super) const NO_CARRIER: &str = "it is down or has no carrier";

pub(super) struct Refusals {
    window: Duration,
    /// For single peers, and for groups. A firewall may refuse either alone.
    standing: [Option<Refusal>; 2],
    /// When each was last refused, while that is in the log.
    logged: [Option<Instant>; 2],
    /// Why messages stayed here for the whole of their window.
    expired: Option<String>,
    /// Whether any desk follows the publisher, or is trying to.
    pub(super) has_desks: bool,
}

/// It stands until such a datagram is sent.
struct Refusal {
    since: Instant,
    first_message_at: Option<Instant>,
    /// Shorter datagrams pass, and prove nothing.
    shortest: usize,
    problem: String,
    /// The host has lost the address or the interface.
    is_total: bool,
    is_firewall: bool,
}

impl Refusals {
    pub(super) fn new(window: Duration) -> Self {
        Self { window, standing: [None, None], logged: [None; 2], expired: None, has_desks: false }
    }

    pub(super) fn note_refused(&mut self, now: Instant, datagram: &Datagram<'_>, error: &io::Error, interface: &str) {
        let (is_multicast, code) = (is_multicast(datagram), error.raw_os_error());
        // Anything else is the trouble of one peer, or of an address that a stranger has claimed.
        if !is_multicast && !matches!(code, Some(libc::EPERM | libc::EMSGSIZE)) {
            return;
        }
        let kind = usize::from(is_multicast);
        let length = if code == Some(libc::EMSGSIZE) { datagram.bytes.len() } else { 0 };
        let refusal = self.standing[kind].get_or_insert_with(|| Refusal {
            since: now,
            first_message_at: None,
            shortest: length,
            is_firewall: code == Some(libc::EPERM),
            is_total: matches!(code, Some(libc::ENETUNREACH | libc::EADDRNOTAVAIL | libc::ENODEV)),
            problem: explain(is_multicast, error, interface),
        });
        refusal.shortest = refusal.shortest.min(length);
        if is_multicast && datagram.purpose == Purpose::Data {
            refusal.first_message_at.get_or_insert(now);
        }
        if self.logged[kind].replace(now).is_none() {
            log::warn(format!("{}; will keep trying", refusal.problem));
        }
    }

    /// Whether datagrams for groups are being refused.
    pub(super) fn stand_for_groups(&self) -> bool {
        self.standing[1].is_some()
    }

    /// Whether that is as bad as a pulled cable. A firewall that refuses only multicast may be meant to, unless it has
    /// stopped a full link or no desk has come by another way.
    pub(super) fn cut_off_groups(&self, was_link_full_at: impl FnOnce(Instant) -> bool) -> bool {
        let [for_peers, for_groups] = self.standing.each_ref().map(|it| it.as_ref().filter(|it| it.shortest == 0));
        for_groups.is_some_and(|it| {
            it.is_total || for_peers.is_some() || (it.is_firewall && !self.has_desks) || was_link_full_at(it.since)
        })
    }

    /// These are all for groups, or all for peers.
    pub(super) fn note_sent(&mut self, now: Instant, sent: &[Datagram<'_>]) {
        let Some(first) = sent.first() else { return };
        let standing = &mut self.standing[usize::from(is_multicast(first))];
        if let Some(over) = standing.take_if(|it| sent.iter().any(|datagram| datagram.bytes.len() >= it.shortest))
            && over.first_message_at.is_some_and(|at| now - at >= self.window)
        {
            self.expired = Some(format!("for longer than the window, {}", over.problem));
        }
    }

    pub(super) fn tend(&mut self, now: Instant, interface: &str) {
        for (logged, standing) in self.logged.iter_mut().zip(&self.standing) {
            if logged.take_if(|at| standing.is_none() && now - *at >= QUIET).is_some() {
                log::info(format!("sending on {interface} again"));
            }
        }
    }

    /// Why messages may never have left, for a publisher that has been closing for so long.
    pub(super) fn verdict(&self, now: Instant, closing_for: Duration) -> Option<String> {
        let matters = |it: &&Refusal| it.first_message_at.is_some() || now - it.since + TIME_TO_ASK >= closing_for;
        let standing = self.standing.iter().rev().flatten().find(matters).map(|it| &it.problem);
        standing.or(self.expired.as_ref()).cloned()
    }
}

pub(super) fn is_multicast(datagram: &Datagram<'_>) -> bool {
    matches!(datagram.to, Destination::Group(_))
}

fn explain(is_multicast: bool, error: &io::Error, interface: &str) -> String {
    let whom = if is_multicast { "groups" } else { "single hosts" };
    let (which, cure) = match error.raw_os_error() {
        Some(libc::EMSGSIZE) => ("long datagram", "the MTU has been lowered, so raise it, or lower `max_datagram`"),
        Some(libc::EPERM) => ("datagram", "check this host's firewall"),
        Some(libc::ENOBUFS | libc::EAGAIN) => {
            ("datagram", "the interface's queue is stuck or drops them, or the neighbour table is full")
        }
        _ => ("datagram", "check the interface and its cable"),
    };
    format!("the kernel has refused every {which} for {whom} on {interface}: {error}; {cure}")
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::transport::Group;

    const WINDOW: Duration = Duration::from_secs(10);

    fn at(seconds: u64) -> Instant {
        Instant::default() + Duration::from_secs(seconds)
    }

    fn on_lane(purpose: Purpose, bytes: &[u8]) -> Datagram<'_> {
        Datagram { to: Destination::Group(Group(1)), purpose, bytes }
    }

    fn refused(datagram: Datagram<'_>, code: i32) -> Refusals {
        let mut refusals = Refusals::new(WINDOW);
        refusals.note_refused(at(100), &datagram, &io::Error::from_raw_os_error(code), "eth0");
        refusals
    }

    #[test]
    fn an_outage_fails_a_close_only_if_messages_expired_in_it() {
        for (over_at, fails) in [(109, false), (110, true)] {
            let mut refusals = refused(on_lane(Purpose::Data, b"message"), libc::ENETUNREACH);
            refusals.note_sent(at(over_at), &[on_lane(Purpose::Control, b"")]);
            assert_eq!(refusals.verdict(at(200), WINDOW).is_some(), fails);
        }
    }

    #[test]
    fn short_datagrams_that_pass_do_not_hide_that_long_ones_are_refused() {
        let mut refusals = refused(on_lane(Purpose::Data, &[0; 1400]), libc::EMSGSIZE);
        refusals.note_sent(at(101), &[on_lane(Purpose::Control, &[0; 100])]);
        assert!(refusals.verdict(at(102), WINDOW).is_some_and(|problem| problem.contains("MTU")));
        refusals.note_sent(at(102), &[on_lane(Purpose::Data, &[0; 1400])]);
        assert_eq!(refusals.verdict(at(102), WINDOW), None);
    }

    #[test]
    fn heartbeats_that_are_refused_only_late_in_a_close_do_not_fail_it() {
        let refusals = refused(on_lane(Purpose::Control, b"heartbeat"), libc::ENETUNREACH);
        assert_eq!(refusals.verdict(at(102), WINDOW), None);
        assert!(refusals.verdict(at(110), WINDOW).is_some());
    }

    #[test]
    fn a_peer_that_has_no_route_does_not_fail_a_close() {
        let to = Destination::Peer("192.0.2.1:1".parse().unwrap());
        let refusals = refused(Datagram { to, purpose: Purpose::Control, bytes: b"" }, libc::ENETUNREACH);
        assert_eq!(refusals.verdict(at(110), WINDOW), None);
    }
}
