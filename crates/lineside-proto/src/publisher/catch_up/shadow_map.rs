//! Which shadow each stream is sent on.
//!
//! A busy branch has one of its own. Thin ones share, or a shadow that has reached the present would send packets as
//! empty as the lanes', and be no cheaper.

use rustc_hash::FxHashMap;

use crate::publisher::mapping::{Cargo, Followers, merge_thin};
use crate::publisher::window::Window;
use crate::{Group, StreamId};

#[derive(Debug, Default)]
pub(super) struct ShadowMap {
    /// Each stream's branch, and the bytes a second of them all, when the map was made.
    made_for: (Vec<Group>, f64),
    shadows: Vec<Group>,
    rates: FxHashMap<Group, f64>,
}

impl ShadowMap {
    pub fn of(&self, stream: StreamId) -> Option<Group> {
        self.shadows.get(stream.index()).copied()
    }

    /// The bytes a second of its streams, over the whole window.
    pub fn rate(&self, shadow: Group) -> f64 {
        self.rates.get(&shadow).copied().unwrap_or_default()
    }

    /// The window spans so many seconds. Members must follow a change, so it takes a large one in the rate to cause it.
    pub fn tend(
        &mut self,
        streams: impl Iterator<Item = (Group, Followers)>,
        window: &Window,
        seconds: f64,
        groups: u16,
    ) {
        let (branches, followers): (Vec<_>, Vec<_>) = streams.unzip();
        let weights = || (0..branches.len() as u32).map(|stream| window.weight(StreamId(stream)));
        let rate = weights().sum::<f64>() / seconds;
        if branches != self.made_for.0 || !(0.5..=2.0).contains(&(rate / self.made_for.1)) {
            let merged = merge_thin(
                &branches,
                weights().zip(followers).map(|(weight, followers)| Cargo { rate: weight / seconds, followers }),
            );
            self.shadows = merged.into_iter().map(|branch| branch.shadow(groups)).collect();
            self.made_for = (branches.clone(), rate);
        }
        self.rates.clear();
        self.shadows
            .iter()
            .zip(weights())
            .for_each(|(&it, weight)| *self.rates.entry(it).or_default() += weight / seconds);
    }
}
