//! What all of a subscriber's feeds share.

use rand_chacha::ChaCha12Rng;

use super::catch_up::LoadMeter;
use super::groups::Groups;
use super::hold::Hold;
use super::inbox::Inbox;
use super::live::Ring;
use super::subscriptions::Subscriptions;
use crate::SubscriberCounters;

#[derive(Debug)]
pub(super) struct Desk {
    pub subscriptions: Subscriptions,
    pub inbox: Inbox,
    pub hold: Hold,
    pub ring: Ring,
    pub groups: Groups,
    pub load: LoadMeter,
    /// How many more topic names may be remembered, over all publishers.
    pub topic_room: usize,
    pub rng: ChaCha12Rng,
    pub counters: SubscriberCounters,
}
