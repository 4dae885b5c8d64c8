//! One run time for many machines.
//!
//! One machine keeps the time, and tells it to whoever asks. The others take the answer that came back soonest, which
//! is right to within half its round trip, and from then on count on their own monotonic clocks. Wall clocks play no
//! part. They go on asking, not to adjust their clocks in mid-run, but to say afterwards how far they drifted.

use std::collections::VecDeque;
use std::io;
use std::net::{Ipv4Addr, SocketAddrV4, UdpSocket};
use std::sync::{Arc, Mutex, Weak};
use std::thread;
use std::time::{Duration, Instant};

use lineside_workload::Nanos;
use nix::time::ClockId;
use serde::{Deserialize, Serialize};
use zerocopy::IntoBytes;
use zerocopy::little_endian::I64;

/// Questions go in rounds, since all but the first of a round find both machines awake.
const QUESTIONS_A_ROUND: usize = 4;
const ROUND_INTERVAL: Duration = Duration::from_millis(500);
const PATIENCE: Duration = Duration::from_millis(200);

/// Older answers than these are forgotten, as clocks drift by some tens of microseconds a second.
const ANSWERS_KEPT: usize = 8 * QUESTIONS_A_ROUND;

pub(crate) fn monotonic() -> Nanos {
    let time = ClockId::CLOCK_MONOTONIC.now().expect("Linux always has a monotonic clock");
    Duration::from(time).as_nanos() as Nanos
}

/// This machine's idea of when run time is zero. Its thread ends when it is dropped.
pub struct SharedClock {
    answers: Arc<Mutex<VecDeque<Estimate>>>,
    fixed: Option<Estimate>,
}

#[derive(Clone, Copy)]
struct Estimate {
    /// The monotonic clock's reading at run time zero, give or take `error`.
    origin: Nanos,
    error: Nanos,
}

/// How far one machine's run time was from the timekeeper's.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct ClockError {
    /// A bound on the error at the start.
    pub at_start: Nanos,
    /// A bound on the error at the end, drift included.
    pub at_end: Nanos,
}

impl SharedClock {
    /// Keeps the time for all who ask at `address`. Run time is zero `start_in` from now.
    pub fn keep(address: SocketAddrV4, start_in: Duration) -> io::Result<Self> {
        let origin = monotonic() + start_in.as_nanos() as Nanos;
        let clock = Self::with_thread(address, move |socket, answers| {
            let mut question = [I64::ZERO];
            while answers.strong_count() > 0 {
                if let Ok((_, asker)) = socket.recv_from(question.as_mut_bytes()) {
                    let _they_ask_again =
                        socket.send_to([question[0], I64::new(monotonic() - origin), origin.into()].as_bytes(), asker);
                }
            }
        })?;
        clock.answers.lock().unwrap().push_back(Estimate { origin, error: 0 });
        Ok(clock)
    }

    /// Asks the machine that keeps the time.
    pub fn follow(keeper: SocketAddrV4) -> io::Result<Self> {
        let here = if keeper.ip().is_loopback() { Ipv4Addr::LOCALHOST } else { Ipv4Addr::UNSPECIFIED };
        Self::with_thread(SocketAddrV4::new(here, 0), move |socket, answers| {
            let mut run = None;
            loop {
                let round: Vec<_> = (0..QUESTIONS_A_ROUND).map_while(|_| ask(&socket, keeper, &mut run)).collect();
                let Some(answers) = answers.upgrade() else { return };
                let mut kept = answers.lock().unwrap();
                kept.extend(round);
                let excess = kept.len().saturating_sub(ANSWERS_KEPT);
                kept.drain(..excess);
                drop(kept);
                thread::sleep(ROUND_INTERVAL);
            }
        })
    }

    fn with_thread(
        address: SocketAddrV4,
        work: impl FnOnce(UdpSocket, Weak<Mutex<VecDeque<Estimate>>>) + Send + 'static,
    ) -> io::Result<Self> {
        let socket = UdpSocket::bind(address)?;
        socket.set_read_timeout(Some(PATIENCE))?;
        let answers = Arc::default();
        let shared = Arc::downgrade(&answers);
        thread::Builder::new().name("clock".into()).spawn(move || work(socket, shared))?;
        Ok(Self { answers, fixed: None })
    }

    fn best(&self) -> Option<Estimate> {
        self.answers.lock().unwrap().iter().copied().min_by_key(|estimate| estimate.error)
    }

    /// Waits until run time is `at` or later, and returns the monotonic clock's reading at run time zero.
    /// Gives up if the timekeeper has not answered within `timeout`.
    pub fn fix(&mut self, at: Nanos, timeout: Duration) -> io::Result<Nanos> {
        let began = Instant::now();
        loop {
            self.fixed = self.best();
            match self.fixed {
                Some(Estimate { origin, .. }) if monotonic() - origin >= at => return Ok(origin),
                None if began.elapsed() > timeout => return Err(io::ErrorKind::TimedOut.into()),
                _ => thread::sleep(Duration::from_millis(10)),
            }
        }
    }

    /// How wrong what [`fix`](Self::fix) returned was then, and is now.
    pub fn error(&self) -> ClockError {
        let Some((fixed, latest)) = self.fixed.zip(self.best()) else { return ClockError::default() };
        ClockError { at_start: fixed.error, at_end: (latest.origin - fixed.origin).abs() + latest.error }
    }
}

/// The keeper's own origin names the run. It may have gone on to the next while we are still finishing this one.
fn ask(socket: &UdpSocket, keeper: SocketAddrV4, run: &mut Option<I64>) -> Option<Estimate> {
    let asked_at = monotonic();
    socket.send_to(I64::new(asked_at).as_bytes(), keeper).ok()?;
    let mut answer = [I64::ZERO; 3];
    while answer[0] != asked_at {
        socket.recv(answer.as_mut_bytes()).ok()?;
    }
    let error = (monotonic() - asked_at) / 2;
    let estimate = Estimate { origin: asked_at + error - answer[1].get(), error };
    (*run.get_or_insert(answer[2]) == answer[2]).then_some(estimate)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_follower_is_as_close_to_the_keeper_as_it_claims() {
        let address = crate::socket::address_of(&UdpSocket::bind("127.0.0.77:0").unwrap()).unwrap();
        let mut keeper = SharedClock::keep(address, Duration::from_secs(1000)).unwrap();
        let mut follower = SharedClock::follow(address).unwrap();
        let [truth, estimate] =
            [&mut keeper, &mut follower].map(|clock| clock.fix(Nanos::MIN, Duration::from_secs(60)).unwrap());
        assert!((estimate - truth).abs() <= follower.error().at_start + 1);
    }

    #[test]
    fn the_next_run_s_keeper_is_not_believed() {
        let address = crate::socket::address_of(&UdpSocket::bind("127.0.0.78:0").unwrap()).unwrap();
        let _keeper = SharedClock::keep(address, Duration::ZERO).unwrap();
        let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
        assert!(ask(&socket, address, &mut None).is_some());
        assert!(ask(&socket, address, &mut Some(I64::ZERO)).is_none());
    }
}
