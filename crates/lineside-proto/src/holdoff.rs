//! A wait before trying again, which doubles each time that the last try soon failed.

use std::time::Duration;

use crate::Instant;
use crate::tuning::HOLDOFF;

#[derive(Debug, Default)]
pub(crate) struct Holdoff {
    wait: Duration,
    until: Instant,
    tried_at: Option<Instant>,
}

impl Holdoff {
    /// Begins the wait, or begins it afresh if nothing has been tried since the last.
    pub fn fail(&mut self, now: Instant) {
        self.wait = match self.tried_at.take() {
            Some(tried_at) if now - tried_at < *HOLDOFF.end() => (self.wait * 2).min(*HOLDOFF.end()),
            Some(_) => *HOLDOFF.start(),
            None => self.wait.max(*HOLDOFF.start()),
        };
        self.until = now + self.wait;
    }

    pub fn wait(&self) -> Duration {
        self.wait
    }

    /// Says whether the wait is over, and takes it that the caller then tries again.
    pub fn try_again(&mut self, now: Instant) -> bool {
        let is_over = now >= self.until;
        if is_over && !self.wait.is_zero() {
            self.tried_at.get_or_insert(now);
        }
        is_over
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::time::ms;

    #[test]
    fn relapses_double_the_wait_and_a_long_success_forgives_them() {
        let (mut holdoff, mut now) = (Holdoff::default(), Instant::default());
        let waits = [0, 50, 50, 50, 5000].map(|worked_for| {
            now += ms(worked_for);
            let failed_at = now;
            holdoff.fail(now);
            while !holdoff.try_again(now) {
                now += ms(1);
            }
            (now - failed_at).as_millis()
        });
        assert_eq!(waits, [80, 160, 320, 640, 80]);
    }
}
