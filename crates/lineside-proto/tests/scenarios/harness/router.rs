//! A pair of Linux routers in sparse mode, as FRR's were measured to behave.

use std::collections::BTreeMap;
use std::time::Duration;

use lineside_proto::Group;

use super::ms;

/// Hosts from this one on are beyond the routers.
pub const FAR: u8 = 100;

/// What the rendezvous point takes over each packet that has no tree yet, and how many may wait for it.
const REGISTER: Duration = ms(4);
const MOST_WAITING: u32 = 4096;

/// A group with members on the sender's own network takes one new sender in this time, and drops the others' packets.
const ADMISSION: Duration = ms(3000);

#[derive(Default)]
pub struct Router {
    /// When each sender's first packet to each group has been dealt with, and when its tree stands, once that is known.
    trees: BTreeMap<(u8, Group), (Duration, Option<Duration>)>,
    admitted_at: BTreeMap<Group, Duration>,
    idle_at: Duration,
    /// What it takes over each of those besides.
    slowness: Duration,
}

impl Router {
    pub fn slower_by(slowness: Duration) -> Self {
        Self { slowness, ..Self::default() }
    }

    /// How long a multicast packet is held up, or `None` if it is dropped.
    pub(super) fn forward(
        &mut self,
        now: Duration,
        host: u8,
        group: Group,
        has_members_near: bool,
    ) -> Option<Duration> {
        let register = REGISTER + self.slowness;
        // The word to stop registering waits behind whatever came while the first packet did.
        for (registered_at, stands_at) in self.trees.values_mut().filter(|tree| tree.1.is_none() && tree.0 <= now) {
            self.idle_at = self.idle_at.max(*registered_at) + register;
            *stands_at = Some(self.idle_at);
        }
        match self.trees.get(&(host, group)) {
            Some((_, Some(stands_at))) if *stands_at <= now => return Some(Duration::ZERO),
            None if has_members_near => {
                if self.admitted_at.get(&group).is_some_and(|&at| now < at + ADMISSION) {
                    return None;
                }
                self.admitted_at.insert(group, now);
            }
            _ => {}
        }
        let wait = self.idle_at.saturating_sub(now) + register;
        (wait <= register * MOST_WAITING).then(|| {
            self.idle_at = now + wait;
            self.trees.entry((host, group)).or_insert((now + wait, None));
            wait
        })
    }
}
