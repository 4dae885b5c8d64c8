//! Which datagrams are repeated from a transport's [trial address](crate::transport::Transport::trial_address).

use std::time::Duration;

use lineside_proto::wire::{Body, Packet};
use lineside_proto::{Destination, Group, Instant};

/// Time for a knock at each likely port, or for a few heartbeats.
const TRIAL: Duration = Duration::from_millis(150);

#[derive(Default)]
pub(crate) enum Trial {
    #[default]
    Over,
    Due,
    Since(Instant),
}

impl Trial {
    /// Whether to repeat this datagram. Only a knock or a heartbeat draws an answer from one who does not know the sender.
    #[inline]
    pub(crate) fn takes(&mut self, now: impl FnOnce() -> Instant, to: Destination, datagram: &[u8]) -> bool {
        let draws_an_answer = || match Packet::parse(datagram).map(|it| it.body) {
            Ok(Body::Heartbeat(_)) => to == Destination::Group(Group::CONTROL),
            body => matches!(body, Ok(Body::Knock(_))),
        };
        if matches!(self, Self::Over) || !draws_an_answer() {
            return false;
        }
        *self = match (&*self, now()) {
            (&Self::Since(start), now) if now - start >= TRIAL => Self::Over,
            (&Self::Since(start), _) | (_, start) => Self::Since(start),
        };
        !matches!(self, Self::Over)
    }
}
