//! What all of a subscriber's feeds share.

use rand_chacha::ChaCha12Rng;

use super::appetite::Appetite;
use super::groups::Groups;
use super::hold::Hold;
use super::inbox::Inbox;
use super::pace::Pace;
use super::recent::Ring;
use super::strain_meter::StrainMeter;
use super::subscriptions::Subscriptions;
use crate::SubscriberCounters;

#[derive(Debug)]
pub(super) struct Desk {
    pub subscriptions: Subscriptions,
    pub inbox: Inbox,
    pub hold: Hold,
    pub ring: Ring,
    pub groups: Groups,
    pub pace: Pace,
    pub strain: StrainMeter,
    pub appetite: Appetite,
    /// How many more topic names may be remembered, over all publishers.
    pub topic_room: usize,
    /// How many bytes of messages a packet holds, if publishers have our settings.
    pub packet_bytes: f64,
    /// Whether the hold has room for many seconds of all that is wanted.
    pub is_light: bool,
    pub rng: ChaCha12Rng,
    pub counters: SubscriberCounters,
}
