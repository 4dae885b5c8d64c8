//! Notices when many publishers start together.
//!
//! Everyone beats quickly for a newcomer, which then takes its groups at once. In a crowd that would multiply every desk's
//! heartbeats by six, and each map would be undone by the next birth. So they keep their pace, and map when it has all come.

use std::collections::VecDeque;
use std::time::Duration;

use crate::settings::MANY_PUBLISHERS;
use crate::time::ms;
use crate::{Epoch, Instant};

/// So many others, all younger than this, are a crowd.
const CROWD: usize = MANY_PUBLISHERS - 1;
const YOUNG_FOR: Duration = ms(250);

#[derive(Debug, Default)]
pub struct Newcomers {
    /// The youngest few, youngest first, each with the end of its youth.
    latest: VecDeque<(Epoch, Instant)>,
}

impl Newcomers {
    pub fn hear(&mut self, now: Instant, epoch: Epoch, uptime: Duration) {
        if uptime < YOUNG_FOR && self.latest.iter().all(|it| it.0 != epoch) {
            let young_until = now + (YOUNG_FOR - uptime);
            self.latest.insert(self.latest.partition_point(|it| it.1 > young_until), (epoch, young_until));
            self.latest.truncate(CROWD);
        }
    }

    pub fn are_a_crowd(&self, now: Instant) -> bool {
        self.latest.get(CROWD - 1).is_some_and(|&(_, young_until)| now < young_until)
    }
}
