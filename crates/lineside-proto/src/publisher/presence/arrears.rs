//! Sheds old requests when a queue stands in the publisher's own socket.
//!
//! Desks repeat what is unanswered, so a publisher that answered them all would stay as far behind as its socket is deep,
//! and each welcome would be refused as stale. What has gathered during a mere stop is soon read, and is all answered.

use std::time::Duration;

use crate::Instant;
use crate::time::ms;

/// Once the socket has not been empty for this long, requests that have waited as long are dropped. Any less drops
/// requests that a publisher which runs in fits would have answered, and whose desks have no ration to repeat them.
const LONGEST_QUEUE: Duration = ms(3000);

/// A longer break between two requests is a stop.
const STOP: Duration = ms(1000);

#[derive(Debug, Default)]
pub struct Arrears {
    read_at: Instant,
    began_at: Instant,
}

impl Arrears {
    pub fn admits(&mut self, now: Instant, waited: Duration) -> bool {
        if now - std::mem::replace(&mut self.read_at, now) >= waited.min(STOP) {
            self.began_at = now;
        }
        waited.min(now - self.began_at) < LONGEST_QUEUE
    }
}
