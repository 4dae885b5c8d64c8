//! Datagrams that the kernel would not send. Each spell of that is logged once, and a close fails for one that has kept
//! messages on this host.

use std::io;
use std::net::SocketAddrV4;
use std::time::Duration;

use lineside_proto::Instant;

use super::arrears::Arrears;
use super::shut_out::ShutOut;
use super::{Datagram, Destination, Group, Purpose};
use crate::log;

/// Refusals that begin later than this into a close came after desks had had time to ask for what they lacked.
const TIME_TO_ASK: Duration = Duration::from_secs(1);

/// A spell is over, for the log, once nothing has been refused for this long.
const QUIET: Duration = Duration::from_secs(1);

/// A card may take 750 ms to miss its carrier, and the kernel a second more to show that. Packets seem to leave meanwhile.
const CARRIER_MISSED_WITHIN: Duration = Duration::from_secs(2);

pub(super) const NO_CARRIER: &str = "it is down or has no carrier";

pub(super) struct Refusals {
    pub(super) window: Duration,
    /// For single peers, and for groups. A firewall may refuse either alone.
    standing: [Option<Refusal>; 2],
    /// When each was last refused, while that is in the log.
    logged: [Option<Instant>; 2],
    /// Why messages stayed here for the whole of their window.
    expired: Option<String>,
    arrears: Option<Arrears>,
    dropped: Option<Arrears>,
    /// When a message last expired that a desk was waiting for.
    missed_at: Option<Instant>,
    shut_out: ShutOut,
    has_desks: bool,
    /// Whether the way out is a card. A veth knows at once that its cable is out.
    pub(super) has_card: bool,
    pub(super) last_message: Option<LastMessage>,
}

/// The last that was sent to a group.
#[derive(Clone, Copy)]
pub(super) struct LastMessage {
    pub(super) at: Instant,
    /// It went to a card, by which nothing has come since.
    pub(super) is_in_doubt: bool,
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
        Self {
            window,
            standing: [None, None],
            logged: [None; 2],
            expired: None,
            arrears: None,
            dropped: None,
            missed_at: None,
            shut_out: ShutOut::default(),
            has_desks: false,
            has_card: false,
            last_message: None,
        }
    }

    pub(super) fn note_refused(&mut self, now: Instant, datagram: &Datagram<'_>, error: &io::Error, interface: &str) {
        let (is_multicast, code) = (is_multicast(datagram), error.raw_os_error());
        if let Destination::Peer(peer) = datagram.to {
            // Anyone can claim an address that has no route, but only one that has shown itself is sent more than answers.
            let is_desk = datagram.purpose != Purpose::Control || self.shut_out.has(peer);
            let has_no_route = matches!(code, Some(libc::ENETUNREACH | libc::EHOSTUNREACH | libc::EINVAL));
            if (matches!(code, Some(libc::EPERM | libc::EACCES)) || (is_desk && has_no_route))
                && let Some(problem) = self.shut_out.note_refused(now, peer, datagram, self.window)
            {
                self.expired = Some(problem);
            }
        }
        // Anything else is the trouble of one peer, or of an address that a stranger has claimed.
        if !is_multicast && !matches!(code, Some(libc::EPERM | libc::EMSGSIZE)) {
            return;
        }
        let kind = usize::from(is_multicast);
        let in_doubt_at = self.message_in_doubt(now).filter(|_| code.is_none());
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
        if let Some(at) = in_doubt_at.or((datagram.purpose == Purpose::Data).then_some(now)).filter(|_| is_multicast) {
            refusal.first_message_at.get_or_insert(at);
            let problem = || {
                format!("for a time {}; what it refused could not all be sent again within the window", refusal.problem)
            };
            self.arrears.get_or_insert_with(|| Arrears::new(at, problem()));
        }
        if self.logged[kind].replace(now).is_none() {
            log::warn(format!("{}; will keep trying", refusal.problem));
        }
        self.all_arrears().for_each(|it| it.note_refused(now, datagram));
    }

    /// When a message was sent that may have been lost, if the carrier is now found to be missing.
    fn message_in_doubt(&self, now: Instant) -> Option<Instant> {
        self.last_message.filter(|it| it.is_in_doubt && now - it.at < CARRIER_MISSED_WITHIN).map(|it| it.at)
    }

    pub(super) fn note_link_works(&mut self) {
        self.last_message.iter_mut().for_each(|it| it.is_in_doubt = false);
    }

    /// A publisher that has nothing more to send finds that it has no carrier.
    pub(super) fn note_last_refusal(&mut self, now: Instant, error: &io::Error, interface: &str) {
        if self.message_in_doubt(now).is_some() {
            let next = Datagram { to: Destination::Group(Group::CONTROL), purpose: Purpose::Control, bytes: &[] };
            self.note_refused(now, &next, error, interface);
        }
    }

    pub(super) fn note_desks(&mut self, desks: &[SocketAddrV4]) {
        self.has_desks = !desks.is_empty();
        self.expired = self.expired.take().or_else(|| self.shut_out.find_desk(desks));
    }

    /// The host has dropped messages for which it gave no refusal, or a LAN that some desk needs has had no room for them.
    pub(super) fn note_dropped(&mut self, now: Instant, interface: &str) {
        match &mut self.dropped {
            Some(dropped) if !dropped.are_unpaid(self.window) => dropped.begin_again(now),
            Some(_) => {}
            None => {
                let problem = format!(
                    "{interface} has dropped messages, for want of room or of a carrier, and they could not all be sent \
                     again in time; check its speed, its queue and its cable"
                );
                self.dropped = Some(Arrears::new(now, problem));
            }
        }
    }

    /// Those drops may be as old as this, and so the cause of what desks have missed since.
    pub(super) fn backdate_drops(&mut self, since: Instant) {
        self.dropped.iter_mut().for_each(|it| it.has_missed_request |= self.missed_at >= Some(since));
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

    fn all_arrears(&mut self) -> impl Iterator<Item = &mut Arrears> {
        self.arrears.iter_mut().chain(&mut self.dropped)
    }

    /// These are all for groups, or all for peers.
    pub(super) fn note_sent(&mut self, now: Instant, sent: &[Datagram<'_>]) {
        let Some(first) = sent.first() else { return };
        if is_multicast(first) && sent.iter().any(|it| it.purpose == Purpose::Data) {
            self.last_message = Some(LastMessage { at: now, is_in_doubt: self.has_card });
        }
        let window = self.window;
        self.all_arrears().for_each(|it| it.note_sent(now, sent, window));
        self.expired = self.shut_out.note_sent(now, sent).or(self.expired.take());
        let standing = &mut self.standing[usize::from(is_multicast(first))];
        if let Some(over) = standing.take_if(|it| sent.iter().any(|datagram| datagram.bytes.len() >= it.shortest))
            && over.first_message_at.is_some_and(|at| now - at >= self.window)
        {
            self.expired = Some(format!("for longer than the window, {}", over.problem));
        }
    }

    pub(super) fn note_missed_request(&mut self, now: Instant) {
        self.missed_at = Some(now);
        self.all_arrears().for_each(|it| it.has_missed_request = true);
    }

    fn unpaid(&self) -> Option<String> {
        self.arrears.iter().chain(&self.dropped).find(|it| it.are_unpaid(self.window)).map(|it| it.problem.clone())
    }

    pub(super) fn tend(&mut self, now: Instant, interface: &str) {
        for arrears in [&mut self.arrears, &mut self.dropped] {
            if let Some(over) =
                arrears.take_if(|it| it.are_over(now, self.window)).filter(|it| it.are_unpaid(self.window))
            {
                self.expired.get_or_insert(over.problem);
            }
        }
        self.shut_out.forget_before(now - self.window);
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
        let just_dropped = self.dropped.as_ref().filter(|it| it.are_too_new_to_repair(now)).map(|it| &it.problem);
        let problem = standing.or(self.expired.as_ref()).or(just_dropped).cloned();
        problem.or_else(|| self.unpaid()).or_else(|| self.shut_out.verdict(now + TIME_TO_ASK - closing_for))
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
    fn a_short_outage_fails_a_close_if_desks_still_lacked_its_messages_as_they_expired() {
        for fails in [true, false] {
            let mut refusals = refused(on_lane(Purpose::Data, &[0; 1400]), libc::ENETUNREACH);
            refusals.note_sent(at(101), &[on_lane(Purpose::Control, b"")]);
            // Bytes that were sent again prove nothing: they may be repeats.
            refusals.note_sent(at(109), &[on_lane(Purpose::CatchUp, &[0; 1400]); 3]);
            if fails {
                refusals.note_missed_request(at(110));
            }
            assert_eq!(refusals.verdict(at(110), WINDOW).is_some(), fails);
            refusals.tend(at(112), "eth0");
            assert_eq!(refusals.verdict(at(200), WINDOW).is_some(), fails);
        }
    }

    #[test]
    fn drops_that_show_only_after_a_desk_has_missed_their_messages_fail_a_close() {
        for (queue_empty_at, fails) in [(100, true), (116, false)] {
            let mut refusals = Refusals::new(WINDOW);
            refusals.note_missed_request(at(115));
            refusals.note_dropped(at(118), "eth0");
            refusals.backdate_drops(at(queue_empty_at));
            assert_eq!(refusals.verdict(at(128), WINDOW).is_some(), fails);
        }
    }

    #[test]
    fn an_outage_fails_a_close_if_it_ended_too_late_for_desks_to_ask() {
        for (last_refused_at, fails) in [(107, false), (109, true)] {
            let mut refusals = refused(on_lane(Purpose::Data, &[0; 1400]), libc::ENOBUFS);
            let (heartbeat, error) = (on_lane(Purpose::Control, b""), io::Error::from_raw_os_error(libc::ENOBUFS));
            refusals.note_refused(at(last_refused_at), &heartbeat, &error, "eth0");
            refusals.note_sent(at(last_refused_at), &[heartbeat]);
            assert_eq!(refusals.verdict(at(110), WINDOW).is_some(), fails);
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
    fn a_second_short_outage_does_not_fail_a_close_if_the_first_was_repaired() {
        for purpose in [Purpose::Data, Purpose::Control] {
            let mut refusals = refused(on_lane(Purpose::Data, b"first"), libc::ENETUNREACH);
            refusals.note_sent(at(101), &[on_lane(Purpose::CatchUp, b"first")]);
            refusals.note_sent(at(105), &[on_lane(Purpose::Control, b"")]);
            refusals.note_refused(at(109), &on_lane(purpose, b"second"), &io::Error::other(NO_CARRIER), "eth0");
            refusals.note_sent(at(110), &[on_lane(Purpose::CatchUp, b"second")]);
            assert_eq!(refusals.verdict(at(130), WINDOW), None);
        }
    }

    fn for_desk(purpose: Purpose) -> Datagram<'static> {
        Datagram { to: Destination::Peer("192.0.2.1:1".parse().unwrap()), purpose, bytes: b"" }
    }

    #[test]
    fn a_way_to_a_desk_that_is_mended_fails_a_close_only_if_messages_expired_first() {
        for code in [libc::EPERM, libc::ENETUNREACH] {
            for (published_at, fails) in [(101, true), (108, false)] {
                let mut refusals = refused(for_desk(Purpose::Copy), code);
                let error = io::Error::from_raw_os_error(code);
                refusals.note_sent(at(published_at), &[on_lane(Purpose::Data, b"message")]);
                (108..114)
                    .for_each(|time| refusals.note_refused(at(time), &for_desk(Purpose::Control), &error, "eth0"));
                refusals.note_sent(at(114), &[for_desk(Purpose::Control)]);
                assert_eq!(refusals.verdict(at(200), WINDOW).is_some(), fails, "{error}");
            }
        }
    }

    #[test]
    fn a_peer_that_was_long_refused_only_answers_fails_a_close_only_if_it_then_fetches() {
        for (purpose, fails) in [(Purpose::Control, false), (Purpose::CatchUp, true)] {
            let (answer, error) = (for_desk(Purpose::Control), io::Error::from_raw_os_error(libc::EPERM));
            let mut refusals = refused(answer, libc::EPERM);
            refusals.note_sent(at(101), &[on_lane(Purpose::Data, b"message")]);
            (101..114).for_each(|time| refusals.note_refused(at(time), &answer, &error, "eth0"));
            refusals.note_sent(at(114), &[answer, for_desk(purpose)]);
            assert_eq!(refusals.verdict(at(115), WINDOW).is_some(), fails);
        }
    }

    #[test]
    fn a_peer_that_has_no_route_does_not_fail_a_close() {
        let to = Destination::Peer("192.0.2.1:1".parse().unwrap());
        let refusals = refused(Datagram { to, purpose: Purpose::Control, bytes: b"" }, libc::ENETUNREACH);
        assert_eq!(refusals.verdict(at(110), WINDOW), None);
    }

    #[test]
    fn a_message_that_a_card_took_just_before_it_missed_its_carrier_fails_a_close_unless_a_host_was_heard_since() {
        for (has_card, is_heard, missed_at, fails) in
            [(true, false, 101, true), (true, true, 101, false), (true, false, 103, false), (false, false, 101, false)]
        {
            let (mut refusals, heartbeat) =
                (Refusals { has_card, ..Refusals::new(WINDOW) }, on_lane(Purpose::Control, b""));
            refusals.note_sent(at(100), &[on_lane(Purpose::Data, b"message")]);
            if is_heard {
                refusals.note_link_works();
            }
            refusals.note_refused(at(missed_at), &heartbeat, &io::Error::other(NO_CARRIER), "eth0");
            refusals.note_sent(at(120), &[heartbeat]);
            assert_eq!(refusals.verdict(at(200), WINDOW).is_some(), fails);
        }
    }

    #[test]
    fn a_peer_that_was_long_refused_answers_fails_a_close_only_if_it_is_known_for_a_desk() {
        for is_desk in [true, false] {
            let (answer, error) = (for_desk(Purpose::Control), io::Error::from_raw_os_error(libc::EPERM));
            let mut refusals = refused(answer, libc::EPERM);
            refusals.note_sent(at(101), &[on_lane(Purpose::Data, b"message")]);
            (101..114).for_each(|time| refusals.note_refused(at(time), &answer, &error, "eth0"));
            refusals
                .note_sent(at(114), &[Datagram { to: Destination::Peer("192.0.2.2:1".parse().unwrap()), ..answer }]);
            if is_desk {
                refusals.note_desks(&["192.0.2.1:1".parse().unwrap()]);
            }
            refusals.tend(at(150), "eth0");
            assert_eq!(refusals.verdict(at(200), WINDOW).is_some_and(|it| it.contains("firewall")), is_desk);
        }
    }

    #[test]
    fn a_long_chain_of_short_outages_fails_a_close_only_if_desks_never_catch_up_between_them() {
        for (fetched_for, fails) in [(1, false), (7, true)] {
            let mut refusals = Refusals::new(WINDOW);
            for tenth in 0..400 {
                let (now, message) = (at(100) + Duration::from_millis(100) * tenth, on_lane(Purpose::Data, b"message"));
                match tenth % 10 {
                    ..3 if tenth < 300 => refusals.note_refused(now, &message, &io::Error::other(NO_CARRIER), "eth0"),
                    step if step < 3 + fetched_for && tenth < 300 => {
                        refusals.note_sent(now, &[for_desk(Purpose::CatchUp)])
                    }
                    _ => refusals.note_sent(now, &[message]),
                }
            }
            assert_eq!(refusals.verdict(at(140), WINDOW).is_some(), fails);
        }
    }
}
