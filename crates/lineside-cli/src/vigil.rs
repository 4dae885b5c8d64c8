//! Telling a quiet bus from a cut. While no publisher is heard, a whole life could come and go with nobody to name it.
//!
//! The two bring the same datagrams. But the host may show that it was off the network, and so may a publisher that is
//! first heard long after its birth.

use std::net::Ipv4Addr;
use std::time::{Duration, Instant};

use lineside::{Deafness, Event, SocketCounters, Subscriber, Watcher};
use nix::ifaddrs::getifaddrs;
use nix::net::if_::InterfaceFlags;

use crate::bus_options::ensure_peers_answered;

const LOOK_INTERVAL: Duration = Duration::from_millis(200);

/// `Blackout` comes some 300 ms after `Hearing`, or not at all.
const BLACKOUT_WITHIN: Duration = Duration::from_millis(600);

pub const CUT_OFF: &str = "this host was CUT OFF while no publisher was heard, so one may have come and gone unseen";

#[derive(Default)]
pub struct Vigil {
    is_deaf: bool,
    hears_since: Option<Instant>,
    /// Whether the latest spell with no publisher had a fault.
    has_fault: bool,
    has_had_blackout_in_fault: bool,
    /// A watcher's, at the last look.
    blackouts: u64,
    looked_at: Option<Instant>,
    /// The subscriber's, at the last look in that spell.
    address: Option<Ipv4Addr>,
}

impl Vigil {
    pub fn note(&mut self, event: &Event<'_>) {
        match *event {
            Event::Deaf(why) => {
                if !std::mem::replace(&mut self.is_deaf, true) {
                    (self.has_fault, self.address) = (false, None);
                }
                self.has_fault |= why == Deafness::OtherKey;
            }
            Event::Hearing => (self.is_deaf, self.hears_since) = (false, Some(Instant::now())),
            Event::Blackout(_) => self.has_had_blackout_in_fault |= self.has_fault,
            _ => {}
        }
    }

    /// Call it after each poll.
    pub fn look(&mut self, subscriber: &Subscriber) {
        let is_due = self.is_deaf && self.looked_at.is_none_or(|at| at.elapsed() >= LOOK_INTERVAL);
        let has_just_ended = !self.is_deaf && self.address.is_some();
        if is_due || has_just_ended {
            let address = subscriber.host();
            let has_moved = self.address.is_some() && self.address != address;
            self.has_fault |= has_moved || address.is_some_and(|it| !is_connected(it));
            (self.looked_at, self.address) = (Some(Instant::now()), address.filter(|_| self.is_deaf));
        }
    }

    /// For a watcher, which hands over no events: both of the above.
    pub fn follow(&mut self, watcher: &Watcher) {
        let (subscriber, hearing) = watcher.hearing();
        self.has_had_blackout_in_fault |=
            std::mem::replace(&mut self.blackouts, hearing.blackouts) < hearing.blackouts && self.has_fault;
        self.note(&hearing.deafness.map_or(Event::Hearing, Event::Deaf));
        self.look(subscriber);
    }

    /// For a command that has had all the messages that it wants: waits to learn whether a cut that has just ended hid a life.
    pub fn await_blackout(&mut self, subscriber: &mut Subscriber) -> lineside::Result<()> {
        let since = self.hears_since.filter(|_| self.has_fault || subscriber.cuts().has_met_life_late);
        while let Some(left) = since.and_then(|it| BLACKOUT_WITHIN.checked_sub(it.elapsed())) {
            subscriber.poll(left)?.only(|it| matches!(it, Event::Blackout(_))).for_each(|it| self.note(&it));
        }
        Ok(())
    }

    /// Whether the latest spell with no publisher had a fault.
    pub fn has_fault(&self) -> bool {
        self.has_fault
    }

    pub fn was_cut_off(&self, subscriber: &Subscriber) -> bool {
        self.has_had_blackout_in_fault || (self.is_deaf && self.has_fault) || subscriber.cuts().has_ended_blackout
    }
}

/// How many datagrams came under another key, or with a key on one side only.
pub fn under_other_keys(sockets: &SocketCounters) -> u64 {
    sockets.dropped_key_missing + sockets.dropped_not_sealed + sockets.dropped_unknown_key
}

/// Fails if publishers may have been missed: under another key, or at one of the `peers` that never answered.
pub fn ensure_none_left_out(subscriber: &Subscriber) -> anyhow::Result<()> {
    let hears_other_keys = under_other_keys(&subscriber.socket_counters()) > 0;
    anyhow::ensure!(!hears_other_keys, "publishers under ANOTHER KEY were left out; try `lineside doctor`");
    ensure_peers_answered(&subscriber.left_out_peers())
}

/// Whether that is so. If it is, it says so.
pub fn report_left_out(subscriber: &Subscriber) -> bool {
    ensure_none_left_out(subscriber).inspect_err(|it| crate::say(format_args!("# {it}"))).is_err()
}

/// Whether a rewind may lack an epoch that nobody is left to tell of. If so, it says so.
pub fn report_short_rewind(subscriber: &Subscriber) -> bool {
    let is_short = subscriber.has_short_rewind();
    if is_short {
        let doubt = "so one may have ended unseen in that time";
        crate::say(format_args!("# the rewind reaches back to before every publisher that is known, {doubt}"));
    }
    is_short
}

fn is_connected(address: Ipv4Addr) -> bool {
    let Ok(interfaces) = getifaddrs() else { return true };
    let running = interfaces.filter(|it| it.flags.contains(InterfaceFlags::IFF_RUNNING));
    running.filter_map(|it| Some(it.address?.as_sockaddr_in()?.ip())).any(|it| it == address)
}
