//! Gives up on what has left a feed's window, when no heartbeat says so.

use rand::Rng;

use super::parts::RemoteEpoch;
use crate::subscriber::desk::Desk;
use crate::subscriber::presence::{SILENT_AFTER, Urgency};
use crate::subscriber::streams::Uptimes;
use crate::tuning::STEP;
use crate::wire::Located;
use crate::{Instant, Purpose, Transmit};

impl RemoteEpoch {
    /// Whether its heartbeats, or some pages of them, do not come.
    pub(super) fn is_unlisted(&self) -> bool {
        self.liveness.is_silent() || self.streams.unlisted_for() > SILENT_AFTER
    }

    pub(super) fn expire_by_own_clock(&mut self, now: Instant, desk: &mut Desk) {
        let uptimes = self.uptimes(now);
        let edge = uptimes.edge(0);
        // What was sent before its first answer cannot be waiting in the socket, since we were on none of its lanes.
        let answered_ahead = self.liveness.answered_ahead_at().map(|it| it.min(edge));
        let edge = if self.liveness.is_silent() { Some(edge) } else { answered_ahead };
        edge.into_iter().for_each(|edge| self.streams.expire_before(edge, &mut desk.sink()));
        // While heartbeats come, no repair is overtaken that waits in the same queue.
        let is_unlisted = self.is_unlisted();
        let uptime = if is_unlisted { uptimes.now } else { self.liveness.beat_uptime };
        self.recovery.edge_forecast.expire(uptime, &mut self.streams, &mut desk.sink());
        let may_ask = (is_unlisted || self.recovery.edge_forecast.is_in_use() || now < desk.makes_room_until)
            && !self.path.is_left_out();
        if may_ask
            && self.recovery.forecast_due_at == Instant::NEVER
            && self.recovery.edge_forecast.is_needed(uptimes, &self.streams)
        {
            // If all feeds asked together, a full port would have room for only the first answer.
            self.recovery.forecast_due_at = now + (STEP * 2).mul_f64(desk.rng.random());
        }
    }

    pub(super) fn poll_forecast(&mut self, now: Instant, desk: &mut Desk, buffer: &mut [u8]) -> Option<Transmit> {
        if now < self.recovery.forecast_due_at {
            return None;
        }
        self.recovery.forecast_due_at = Instant::NEVER;
        let token = self.contact.token().filter(|_| desk.ration.try_spend(now, Urgency::Needed))?;
        let tags = (self.epoch, token, self.discovery.locator.secret_for_forecasts());
        let len = self.recovery.edge_forecast.poll(tags, self.uptimes(now), &self.streams, &mut desk.rng, buffer)?;
        Some(Transmit::unicast(self.contact.address, len, Purpose::Control))
    }

    /// Says whether it is one. It stays true, so even a recording of it does no harm.
    pub(super) fn hear_forecast(&mut self, now: Instant, located: &Located<'_>) -> bool {
        let (secret, uptime) = (self.discovery.locator.secret_for_forecasts(), self.contact.uptime_at(now));
        self.recovery.edge_forecast.hear(secret, uptime, located, &self.streams)
    }

    fn uptimes(&self, now: Instant) -> Uptimes {
        let window = self.liveness.window();
        let kept_for = window.saturating_add(self.streams.lateness.most());
        let has_only_records = self.liveness.is_silent() && self.liveness.is_within_reach(now);
        let heard = if has_only_records { self.recovery.catch_up.latest } else { self.liveness.beat_uptime };
        Uptimes { now: self.contact.uptime_at(now), heard, window, kept_for }
    }
}
