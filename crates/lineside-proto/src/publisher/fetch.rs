//! One subscriber's fetch while it is being answered, and the packets that are sent for it alone.

use std::net::SocketAddrV4;
use std::time::Duration;

use super::jam::Jam;
use super::log::Address;
use super::rewinds::{History, Rewinds};
use super::wants::Wants;
use super::window::Window;
use crate::budget::Budget;
use crate::time::ms;
use crate::wire::{Body, List, Replay, Want, Writer};
use crate::{Epoch, Instant, Purpose, Transmit};

/// A fetch for history that gives way is ended after this long, since its sender may have more pressing holes by then.
const LONGEST_FOR_HISTORY: Duration = ms(40);

/// One that is rationed is ended too, since only the next shows how far behind its sender has fallen meanwhile.
const LONGEST_IN_JAM: Duration = ms(500);

#[derive(Debug)]
pub(super) struct Fetch {
    pub peer: SocketAddrV4,
    pub id: u32,
    pub credit: u16,
    pub sent_alone: u16,
    pub sent_shared: u16,
    pub pace: Budget,
    pub is_sharing: bool,
    pub is_in_jam: bool,
    /// Given if it is for history that must give way.
    pub history: Option<History>,
    /// How many messages it asked for, if it is urgent.
    pub urgent_size: Option<u64>,
    pub asked_at: Instant,
    pub served_at: Instant,
    pub wants: Wants,
    /// Of its oldest want. `None` once it is finished, which sorts first.
    pub oldest: Option<Address>,
}

impl Fetch {
    /// To say that a fetch is finished takes too few bytes to wait for.
    pub fn ready_at(&self, jam: &Jam, rewinds: &Rewinds) -> Instant {
        let mut ready_at = self.pace.ready_at();
        if self.oldest.is_some() && self.is_in_jam {
            ready_at = ready_at.max(jam.ready_at(self.urgent_size.is_some()));
        }
        if let Some(history) = self.history.filter(|_| self.oldest.is_some()) {
            ready_at = ready_at.max(rewinds.ready_at(history));
        }
        ready_at
    }

    pub fn send_alone(&mut self, now: Instant, epoch: Epoch, window: &Window, buffer: &mut [u8]) -> Transmit {
        let mut writer = self.start_replay(epoch, buffer);
        while let Some((want, _)) = self.wants.oldest() {
            let sent = write_run(&mut writer, want, window);
            if sent.from < sent.until && self.wants.remove(sent, window) {
                continue;
            }
            if sent.from == sent.until && window.record(want.stream, want.from).is_some() {
                break;
            }
            self.wants.skip(want, window);
        }
        self.finish_replay(now, writer)
    }

    /// Sends only the first record that is wanted, unless that has left the window.
    pub fn send_morsel(
        &mut self,
        now: Instant,
        epoch: Epoch,
        first: Option<Want>,
        window: &Window,
        buffer: &mut [u8],
    ) -> Transmit {
        let Some(first) = first else { return self.send_alone(now, epoch, window, buffer) };
        let mut writer = self.start_replay(epoch, buffer);
        self.wants.remove(write_run(&mut writer, first, window), window);
        self.finish_replay(now, writer)
    }

    fn start_replay<'a>(&self, epoch: Epoch, buffer: &'a mut [u8]) -> Writer<'a> {
        Body::Replay(Replay { number: self.id.into(), records: List::default() }).start(epoch, buffer)
    }

    fn finish_replay(&mut self, now: Instant, writer: Writer<'_>) -> Transmit {
        self.sent_alone += 1;
        self.charge(now);
        Transmit::unicast(self.peer, writer.finish(), Purpose::CatchUp)
    }

    pub fn charge(&mut self, now: Instant) {
        if self.credit > 0 {
            self.credit -= 1;
            self.pace.spend(now);
        }
        let age = now - self.asked_at;
        if (self.history.is_some() && age > LONGEST_FOR_HISTORY) || (self.is_in_jam && age > LONGEST_IN_JAM) {
            self.credit = 0;
        }
        self.served_at = now;
        self.oldest = self.wants.oldest().map(|(_, address)| address).filter(|_| self.credit > 0);
    }
}

/// Writes as much of a hole as fits, and returns that part.
pub(super) fn write_run(writer: &mut Writer<'_>, want: Want, window: &Window) -> Want {
    let mut next = want.from;
    while next < want.until
        && let Some(record) = window.record(want.stream, next)
        && writer.try_put(&record)
    {
        next = record.end();
    }
    Want { until: next, ..want }
}
