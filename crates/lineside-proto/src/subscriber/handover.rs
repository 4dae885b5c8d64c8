//! Lets a layer that hands over events of its own, as a durable subscriber does, answer for the desk.
//!
//! Counters, reports and receipts then describe what the application has been handed, and not what that layer has taken.

use std::time::Duration;

use crate::wire::Outcome;
use crate::{Event, SubscriberCounters};

/// What such a layer has handed to the application.
#[derive(Debug, Clone, Default)]
pub struct Handover {
    /// Only those that count events.
    pub(super) counters: SubscriberCounters,
    /// How many topics the application has been told are behind.
    pub topics_behind: usize,
    /// The worst lag among those that wait for a history.
    pub lag: Option<Duration>,
}

/// How far the application has got with an epoch that keeps a history.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Reading {
    /// Something may still have to be read from the history.
    Owing,
    /// Live events follow on from what it has been handed.
    Joined {
        /// Whether it has been handed any message.
        has_taken: bool,
    },
    /// It has been handed everything up to the close.
    Finished {
        /// Whether that was any message.
        has_taken: bool,
    },
    /// It has been told of messages that will not come.
    Lost,
}

impl Handover {
    /// Counts an event as the application takes it. Its payload may be kept apart from it.
    #[inline]
    pub fn count(&mut self, event: &Event<'_>, payload_bytes: usize) {
        let counters = &mut self.counters;
        match event {
            Event::Message(_) => {
                counters.messages_delivered += 1;
                counters.bytes_delivered += payload_bytes as u64;
            }
            Event::Loss(it) => {
                counters.count_loss(it.cause, it.last.map_or(0, |last| last.0.saturating_sub(it.first.0) + 1));
            }
            Event::Behind(_) => counters.behind_notices += 1,
            _ => {}
        }
    }
}

impl Reading {
    /// What the publisher is told, given how the live messages have fared and whether the epoch has closed.
    pub(super) fn outcome(self, live: Outcome, has_closed: bool, is_member: bool) -> Outcome {
        match (self, live) {
            (Self::Lost, _) => Outcome::Lost,
            (Self::Finished { has_taken: true }, _) => Outcome::Complete,
            (Self::Finished { has_taken: false }, Outcome::NotFollowing) => live,
            (Self::Finished { has_taken: false }, _) => Outcome::NothingOwed,
            // A member's close is no event of its feed, so nothing would show that the loss had been repaired.
            (_, Outcome::Lost) if is_member && has_closed => live,
            // The history may yet repair it.
            (Self::Owing, _) | (_, Outcome::Lost) => Outcome::Following,
            (Self::Joined { has_taken: true }, Outcome::NotFollowing | Outcome::NothingOwed) if !is_member => {
                if has_closed {
                    Outcome::Complete
                } else {
                    Outcome::Following
                }
            }
            (Self::Joined { .. }, _) => live,
        }
    }
}
