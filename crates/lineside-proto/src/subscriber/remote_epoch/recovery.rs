//! What a desk lacks of an epoch, and the state of the requests that fetch it or give it up.

use crate::Instant;
use crate::subscriber::catch_up::{CatchUp, Shedding};
use crate::subscriber::presence::Retry;
use crate::subscriber::streams::{EdgeForecast, Stalls};
use crate::tuning::STANDING_QUEUE;

#[derive(Debug)]
pub(in crate::subscriber) struct Recovery {
    pub(super) catch_up: CatchUp,
    /// Messages known to exist that have not arrived, as of the last step.
    pub backlog: u64,
    pub(super) message_bytes: f64,
    /// By its last heartbeat, it hears no desk's fetches.
    pub(super) is_deaf: bool,
    /// Its last fetch was for a slight debt, which needs neither shadows nor a share of any speed.
    pub(super) is_slight: bool,
    pub(super) fetch_ahead: Retry,
    pub(super) is_fetch_ahead_due: bool,
    pub(super) fetched_at: Instant,
    pub(super) shedding: Shedding,
    pub(super) stalls: Stalls,
    pub(super) edge_forecast: EdgeForecast,
    pub(super) forecast_due_at: Instant,
}

impl Recovery {
    pub(super) fn new(now: Instant) -> Self {
        Self {
            catch_up: CatchUp::new(now),
            backlog: 0,
            message_bytes: 0.0,
            is_deaf: false,
            is_slight: false,
            fetch_ahead: Retry::at(now),
            is_fetch_ahead_due: false,
            fetched_at: now,
            shedding: Shedding::default(),
            stalls: Stalls::default(),
            edge_forecast: EdgeForecast::default(),
            forecast_due_at: Instant::NEVER,
        }
    }

    pub fn backlog_bytes(&self) -> f64 {
        self.backlog as f64 * self.message_bytes
    }

    /// Whether the epoch's packets wait in a standing queue on their way here.
    pub(super) fn has_queue(&self) -> bool {
        self.catch_up.delay.queue() > STANDING_QUEUE
    }
}
