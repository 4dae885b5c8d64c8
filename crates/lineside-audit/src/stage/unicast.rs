//! Desks that never have multicast, lose it for a while or sit behind a tunnel, with other troubles on top.

use rand::Rng;

use super::cast::{Cast, FEED_RACK, Mishap, Node};
use crate::clients::{Desk, Feed, Role};
use crate::record::{Harm, SECOND};

const RACK: usize = 1;

impl Cast {
    pub fn unicast(seed: u64) -> Self {
        use Harm::*;
        let mut cast = Self::new(seed, RACK, 42 * SECOND);
        cast.is_key_replaced = false;
        let mut deck = Vec::new();
        for (number, messages_per_s) in [3_000, 1_000, 1_000, 500].into_iter().enumerate() {
            let feed =
                Feed { name: format!("f{number}"), messages_per_s, largest_bytes: 32 << 10, has_watermarks: true };
            cast.add(format!("feed-{number}"), FEED_RACK, Role::Feed(feed));
            match number {
                0 => {}
                3 => cast.trouble_last(&mut Self::crashes(), &[], 5 * SECOND),
                _ => cast.trouble_last(&mut deck, &[Pause, Cut, Kill, Close], 4 * SECOND),
            }
        }

        (0..3).for_each(|number| _ = cast.add_listener("multicast", number));
        (0..2).for_each(|number| cast.add_listener("steady-peer", number).has_only_peers = true);
        cast.tapped_host = Some(cast.racks.len() - 1);
        let mut deck = Vec::new();
        for number in 0..6 {
            cast.add_listener("troubled-peer", number).has_only_peers = true;
            cast.trouble_last(&mut deck, &[Pause, Cut, Deaf, Mute, Kill], 5 * SECOND);
        }
        // None of these is restarted: one with no `peers` that starts without multicast can find nobody.
        let mut deck = Vec::new();
        for (number, harm) in [NoMulticast, Tunnel].repeat(3).into_iter().enumerate() {
            let host = cast.add_listener(&format!("{harm:?}").to_lowercase(), number).host;
            let (at, lasts) = (cast.random.random_range(3 * SECOND..8 * SECOND), 28 * SECOND);
            cast.detours.push((host, Mishap { harm, at, lasts }));
            if number >= 2 {
                cast.trouble_last(&mut deck, &[Pause, Cut], 8 * SECOND);
            }
        }
        cast
    }

    fn add_listener(&mut self, kind: &str, number: usize) -> &mut Node {
        let patterns = ["*.a.*", "*.rare.>", ["*.joint.*", "*.b.*", ">"][number % 3]].map(String::from).into();
        self.add(format!("{kind}-{number}"), RACK, Role::Desk(Desk { patterns, ..Desk::default() }))
    }
}
