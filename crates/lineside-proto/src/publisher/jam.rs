//! Notices when the publisher's own path is full, which it takes far less than a crowd of fetches to bring about.
//!
//! Answers that are lost prove nothing alone, since a few slow ports lose as many. But a jam on our side loses live
//! data too, so that much of the audience comes to fetch.

use std::net::SocketAddrV4;
use std::time::Duration;

use rustc_hash::FxHashSet;

use crate::Instant;
use crate::time::ms;

const FETCHES_REMEMBERED: f64 = 32.0;
const ASKERS_REMEMBERED_FOR: Duration = ms(500);

/// Holding back removes the evidence, so it goes on for this long without any.
const LASTS: Duration = ms(3000);

#[derive(Debug, Default)]
pub(super) struct Jam {
    /// The mean of what the latest fetches said was lost.
    loss: f64,
    askers: FxHashSet<SocketAddrV4>,
    askers_since: Instant,
    lasts_until: Instant,
}

impl Jam {
    /// Takes in a fetch. It is a jam if `many` desks are fetching and more than `too_much` of the answers are lost.
    pub fn count_fetch(&mut self, now: Instant, peer: SocketAddrV4, lost: f64, many: usize, too_much: f64) {
        self.loss += (lost - self.loss) / FETCHES_REMEMBERED;
        if now - self.askers_since > ASKERS_REMEMBERED_FOR {
            self.askers.clear();
            self.askers_since = now;
        }
        if self.askers.len() < many {
            self.askers.insert(peer);
        } else if self.loss > too_much {
            self.lasts_until = now + LASTS;
        }
    }

    pub fn lasts(&self, now: Instant) -> bool {
        now < self.lasts_until
    }
}
