//! A fixed set of the swarm's seeds.

use lineside_sim::swarm::{scenario, trial};

#[test]
fn the_first_seeds_keep_every_promise() {
    let failure = |seed| Some(format!("lineside-lab swarm --replay {seed}  # {}", trial(&scenario(seed)).err()?));
    let failures: Vec<_> = (0..1500).filter_map(failure).collect();
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}
