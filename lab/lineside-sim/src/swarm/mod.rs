//! Worlds made up from seeds, to look for broken promises and for instability.
//!
//! There are three families, each with seeds of its own: a [`scenario`] is tiny and has any kind of trouble, a
//! [`narrow`] world has a crowd behind one link, and a [`large`] one has a whole control centre.
//! [`harsh`], [`held`] and [`site`] are narrow worlds with a fault that may be hopeless.
//! In each, the seeds from [`FIRST_SEED_WITH_STATE`] have feeds that keep state.
//! The tiny ones from [`FIRST_SEED_WITH_RETIREMENTS`] retire topics instead.

mod dice;
mod harsh;
mod large;
mod narrow;
mod paths;
mod retiring;
mod scenario;
mod state;
mod switches;
mod trial;
mod world;

pub use self::harsh::{harsh, held, site};
pub use self::large::{Class, Size, large};
pub use self::narrow::narrow;
pub use self::paths::{FIRST_SEED_WITH_ANY_PEERS, FIRST_SEED_WITH_PATHS};
pub use self::retiring::FIRST_SEED_WITH_RETIREMENTS;
pub use self::scenario::scenario;
pub use self::state::FIRST_SEED_WITH_STATE;
pub use self::switches::FIRST_SEED_WITH_SWITCHES;
pub use self::trial::{Demands, Failure, bystander_trial, shrink, stability_trial, trial, trial_of};
pub use self::world::World;
