//! Repairs that a driver with a backlog hands over as soon as it has read them.
//!
//! A gap is found when the packet after it is handled, so its repair arrives at the far end of the backlog. If it waited its
//! turn there, its streams would wait for the whole backlog a second time.

use std::net::SocketAddrV4;

use super::parts::Subscriber;
use crate::Read;
use crate::wire::{self, Body, Packet};

impl Subscriber {
    /// Takes in a datagram ahead of those that came before it, if it answers a request or mends a gap that is known. Otherwise
    /// it says false, and the datagram must wait its turn, since all that it had overtaken would seem to be lost.
    #[inline]
    pub fn handle_out_of_turn(&mut self, read: &Read<'_>, from: SocketAddrV4, bytes: &[u8]) -> bool {
        !wire::is_live_data(bytes) && self.handle_if_awaited(read, from, bytes)
    }

    fn handle_if_awaited(&mut self, read: &Read<'_>, from: SocketAddrV4, bytes: &[u8]) -> bool {
        let Ok(Packet { epoch, body }) = Packet::parse(bytes) else { return false };
        let feed = self.slots.get(&epoch).and_then(|&slot| Some((slot, self.feeds[slot].as_mut()?)));
        let is_awaited = match (body, feed) {
            // These do not wait behind live data in the sockets either. Their requests would be repeated, and seem slow.
            (Body::Replay(_) | Body::Welcome(_) | Body::Located(_) | Body::SnapshotOffer(_) | Body::Filler(_), _) => {
                true
            }
            (Body::Resend(data), feed) => data.is_private || feed.is_some_and(|it| it.1.lacks(&data.lane, &self.desk)),
            (Body::Parity(parity), Some((slot, feed))) => {
                if !feed.hear_parity_early(read.at, from, &parity, &mut self.desk) {
                    return false;
                }
                self.desk.counters.packets_received += 1;
                self.timers.set(slot, feed.deadline());
                return true;
            }
            _ => false,
        };
        if is_awaited {
            self.handle_read_datagram(read, from, bytes);
        }
        is_awaited
    }
}
