//! Which worlds have switches that forget their groups, or that serve catch-up last.

use super::dice::Dice;
use super::paths::SEEDS_WITH_ONLY_PATHS;

/// Lower seeds are quoted in the journal, and keep their meaning.
pub const FIRST_SEED_WITH_SWITCHES: u64 = 100_000_000;

pub(super) struct Switches {
    pub forget: bool,
    pub have_classes: bool,
    /// For the details.
    pub dice: Dice,
}

impl Switches {
    /// Each in one world of four.
    pub fn of(seed: u64) -> Self {
        let mut dice = Dice::new(seed, "switches", 0);
        let has_switches = seed >= FIRST_SEED_WITH_SWITCHES && !SEEDS_WITH_ONLY_PATHS.contains(&seed);
        let [forget, have_classes] = [(); 2].map(|()| dice.one_in(4) && has_switches);
        Self { forget, have_classes, dice }
    }

    /// What to add to the `[network]` table.
    pub fn network_keys(&self) -> &'static str {
        if self.have_classes { "classes = 2\n" } else { "" }
    }
}
