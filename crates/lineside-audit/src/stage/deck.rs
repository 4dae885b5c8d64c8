//! Deals out mishaps, so that each harm comes at each length.

use rand::Rng;
use rand::seq::SliceRandom;

use super::cast::{Cast, Mishap};
use crate::record::{Harm, MS, Micros, SECOND, WINDOW};

/// No fault lasts into the last so much of the feeds' time.
const CALM_ENDING: Micros = 6 * SECOND;

#[derive(Clone, Copy)]
pub(super) enum Length {
    /// About as long as the protocol's timeouts, or no time at all.
    Blink,
    WithinWindow,
    BeyondWindow,
}

type Deck = Vec<(Harm, Length)>;

impl Cast {
    /// Of the node that was added last.
    pub fn trouble_last(&mut self, deck: &mut Deck, harms: &[Harm], longest_rest: Micros) {
        let mishaps = self.deal(deck, harms, longest_rest);
        self.nodes.last_mut().expect("one was just added").mishaps = mishaps;
    }

    /// Kills and closes, each with a restart at once or very soon.
    pub fn crashes() -> Deck {
        [Harm::Kill, Harm::Kill, Harm::Close].map(|harm| (harm, Length::Blink)).repeat(30)
    }

    /// One node's mishaps. An empty deck is refilled with each harm at each length, so none comes twice until all have.
    pub fn deal(&mut self, deck: &mut Deck, harms: &[Harm], longest_rest: Micros) -> Vec<Mishap> {
        let mut mishaps = Vec::new();
        let mut at = 2 * SECOND;
        loop {
            if deck.is_empty() {
                let lengths = [Length::Blink, Length::WithinWindow, Length::BeyondWindow];
                deck.extend(harms.iter().flat_map(|&harm| lengths.map(|length| (harm, length))));
            }
            deck.shuffle(&mut self.random);
            let Some(&(harm, length)) = deck.last() else { return mishaps };
            at += self.random.random_range(50 * MS..longest_rest);
            let lasts = self.random.random_range(match length {
                Length::Blink => -200 * MS..700 * MS,
                Length::WithinWindow => SECOND..WINDOW - 2 * SECOND,
                Length::BeyondWindow => WINDOW..WINDOW + 3 * SECOND,
            });
            if at + lasts > self.feeds_end - CALM_ENDING {
                return mishaps;
            }
            deck.pop();
            mishaps.push(Mishap { harm, at, lasts: lasts.max(0) });
            at += lasts.max(0);
        }
    }
}
