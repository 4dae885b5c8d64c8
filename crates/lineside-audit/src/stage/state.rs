//! Publishers of keyed state and desks that watch it, each with troubles of its own.

use super::cast::{Cast, FEED_RACK, Node};
use crate::clients::{Keeper, Role, Watch};
use crate::record::{Harm, MS, SECOND};

const REMOTE_RACK: usize = 2;

impl Cast {
    pub fn state(seed: u64) -> Self {
        use Harm::*;
        let mut cast = Self::new(seed, REMOTE_RACK, 42 * SECOND);
        cast.is_key_replaced = false;
        cast.add_keeper(0, 4_000);
        let mut deck = Vec::new();
        for number in 1..3 {
            cast.add_keeper(number, 1_500);
            cast.trouble_last(&mut deck, &[Pause, Cut, Kill, Close], 4 * SECOND);
        }
        cast.add_keeper(3, 500);
        cast.trouble_last(&mut Self::crashes(), &[], 5 * SECOND);

        (0..3).for_each(|number| _ = cast.add_watch("steady", number, 1));
        cast.tapped_host = Some(cast.racks.len() - 1);
        let mut deck = Vec::new();
        for number in 0..12 {
            let watch = cast.add_watch("troubled", number, 1);
            watch.memory_cap = (number % 5 == 1).then_some(1 << 20);
            watch.has_only_peers = number >= 9;
            cast.trouble_last(&mut deck, &[Pause, Cut, Deaf, Mute, Kill, Lossy], 7 * SECOND);
        }
        (0..6).for_each(|number| _ = cast.add_watch("remote", number, REMOTE_RACK));
        cast.uplink_mishaps = cast.deal(&mut Vec::new(), &[Cut], 7 * SECOND);
        // They start together in mid-shift.
        (0..4).for_each(|number| cast.add_watch("late", number, 1).starts_at = 20 * SECOND);
        cast
    }

    fn add_keeper(&mut self, number: usize, changes_per_s: i64) {
        let keeper = Keeper { name: format!("k{number}"), changes_per_s };
        self.add(format!("keeper-{number}"), FEED_RACK, Role::Keeper(keeper));
    }

    /// Every third has a live map, and asks for the latest values often or seldom.
    fn add_watch(&mut self, kind: &str, number: usize, rack: usize) -> &mut Node {
        let redraws_every = [None, None, Some(10 * MS), None, None, Some(400 * MS)][number % 6];
        let expected = (0..number % 2 * 4).map(|keeper| format!("k{keeper}")).collect();
        self.add(format!("{kind}-watcher-{number}"), rack, Role::Watch(Watch { expected, redraws_every }))
    }
}
