//! The promises, and the hard cases behind them, on a toy network with a fake clock.
//!
//! Everything goes through the public interface and is deterministic. Each test is named for the rule it states.

mod blackouts;
mod chaos;
mod crowds;
mod delivery;
mod discovery;
mod economy;
mod epochs;
mod fetching;
mod first_maps;
mod floods;
mod forged_sources;
mod freshness;
mod harness;
mod herds;
mod invariants;
mod isolation;
mod join_points;
mod late_sends;
mod limits;
mod linger_steps;
mod long_lists;
mod many_desks;
mod max_age;
mod memory;
mod names;
mod narrow;
mod over_budget;
mod overload;
mod own_link;
mod partings;
mod probes;
mod queue;
mod recordings;
mod retiring;
mod right_of_way;
mod rights;
mod routed;
mod scopes;
mod silence;
mod sleepers;
mod subscriptions;
mod tunnels;
mod unicast;
mod window;
