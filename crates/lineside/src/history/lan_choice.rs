//! Which of two LANs a desk reads histories on. It keeps to one until that fails, or crawls while the other may not.

use std::time::Duration;

use lineside_proto::Instant;

/// In bytes a second. Any LAN that is healthy carries more.
const CRAWLS_BELOW: f64 = 2e6;
/// So a publisher that is itself slow costs a desk one needless change in this time.
const REMEMBER_FOR: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct LanChoice {
    first: usize,
    /// The last rate of each, and when that was.
    rates: [Option<(f64, Instant)>; 2],
}

impl LanChoice {
    /// The one to try first.
    pub fn first(&self) -> usize {
        self.first
    }

    pub fn note_failure(&mut self, now: Instant, lan: usize) {
        (self.rates[lan], self.first) = (Some((0.0, now)), 1 - lan);
    }

    /// Takes a connection's rate in bytes a second, and says whether it should move to the other LAN.
    pub fn note_rate(&mut self, now: Instant, lan: usize, rate: f64) -> bool {
        self.rates[lan] = Some((rate, now));
        let other = self.rates[1 - lan].filter(|it| now - it.1 < REMEMBER_FOR);
        let moves = rate < CRAWLS_BELOW && other.is_none_or(|it| it.0 > 2.0 * rate);
        if moves {
            self.first = 1 - lan;
        }
        moves
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The LAN that is in use at the end of each 2 s, for 20 s.
    fn choices(rates: [f64; 2]) -> Vec<usize> {
        let (mut choice, mut now) = (LanChoice::default(), Instant::default());
        let mut measure = || {
            now += Duration::from_secs(2);
            choice.note_rate(now, choice.first(), rates[choice.first()]);
            choice.first()
        };
        (0..10).map(|_| measure()).collect()
    }

    #[test]
    fn a_desk_settles_on_the_better_lan() {
        assert_eq!(choices([50e6, 100e6]), [0; 10]);
        assert_eq!(choices([1e4, 100e6]), [1; 10]);
        assert_eq!(choices([1e5, 1e5]), [1; 10]);
        assert_eq!(choices([1e6, 1e4]), [1, 0, 0, 0, 0, 0, 0, 0, 0, 0]);
    }
}
