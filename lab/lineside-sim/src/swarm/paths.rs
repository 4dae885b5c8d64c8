//! Which worlds have links that drop long packets, or all multicast.

use std::ops::Range;

use super::dice::Dice;
use super::state::FIRST_SEED_WITH_STATE;

/// Lower seeds keep their meaning.
pub const FIRST_SEED_WITH_PATHS: u64 = 200_000_000;

/// These have ordinary switches, so that a failure points one way. Higher seeds have everything.
pub(super) const SEEDS_WITH_ONLY_PATHS: Range<u64> = FIRST_SEED_WITH_PATHS..300_000_000;

/// From here on, with state or without, any world whose messages fit the budget may have desks that never have multicast. Most commits give such seeds.
pub const FIRST_SEED_WITH_ANY_PEERS: u64 = 10_000_000_000_000;

pub(super) struct Paths {
    /// Whether multicast may be missing for good only in worlds where that is easy on the bus.
    pub is_gentle: bool,
    /// For each such `link` fault, its own key.
    pub keys: Vec<String>,
    /// For the details.
    pub dice: Dice,
}

impl Paths {
    /// Each kind in half of the worlds.
    pub fn of(seed: u64) -> Self {
        let mut dice = Dice::new(seed, "paths", 0);
        let mtu = dice.pick(&[1280, 1400, 1450, 1492]);
        let mut keys = vec![format!("mtu = {mtu}\n"), "drops = 'multicast'\n".to_owned()];
        keys.retain(|_| dice.one_in(2) && seed >= FIRST_SEED_WITH_PATHS);
        Self { is_gentle: seed % FIRST_SEED_WITH_STATE < FIRST_SEED_WITH_ANY_PEERS, keys, dice }
    }
}
