//! One connection's socket, which never blocks, and how much it may have in flight.

use std::io;
use std::net::TcpStream;
use std::os::fd::{AsFd, BorrowedFd};
use std::time::Duration;

use lineside_history::channel::PublisherEnd;
use lineside_history::wire::{Reply, Request};
use lineside_proto::Instant;
use socket2::SockRef;

use crate::clock;
use crate::sys::{self, Uninherited};

/// Readers share this much of socket buffer, beyond what fills their paths. That bounds what they can have in any queue
/// on the way, in front of live messages, however many they are and however narrow the link.
const QUEUED_BYTES: usize = 256 << 10;
const LEAST_SHARE_BYTES: usize = 8 << 10;

/// A connection that begins behind a queue takes the queue for distance, and adds to it. This bounds that.
const LONGEST_ROUND_TRIP: Duration = Duration::from_millis(100);
/// The rate is measured over this long, or over two round trips.
const MEASURE_FOR: Duration = Duration::from_millis(20);

pub(super) struct Line {
    socket: Uninherited<TcpStream>,
    pub end: PublisherEnd,
    /// The one that its handshake used.
    pub key: [u8; 32],
    window: Window,
}

/// Sizes the send buffer as TCP Vegas does its window: it grows until the round trip shows a queue.
struct Window {
    share_bytes: usize,
    /// What it has beyond its share, to fill its path.
    path_bytes: usize,
    /// What the socket was last given.
    buffer_bytes: usize,
    least_round_trip: Duration,
    measured_from: Instant,
    written: usize,
}

impl Line {
    pub fn new(socket: Uninherited<TcpStream>, end: PublisherEnd, key: [u8; 32], dscp: u8) -> io::Result<Self> {
        socket.set_nodelay(true)?;
        _ = SockRef::from(&*socket).set_tos_v4(u32::from(dscp) << 2);
        // The last band of the host's own queue, if that has bands.
        _ = nix::sys::socket::setsockopt(&socket, nix::sys::socket::sockopt::Priority, &1);
        Ok(Self { socket, end, key, window: Window::new(clock::now()) })
    }

    pub fn request(&mut self) -> io::Result<Option<Request>> {
        self.end.request(&*self.socket)
    }

    pub fn share_with(&mut self, readers: usize) {
        self.window.share_bytes = (QUEUED_BYTES / readers.max(1).next_power_of_two()).max(LEAST_SHARE_BYTES);
    }

    /// Writes what the socket takes now, and says whether that was anything.
    pub fn flush(&mut self) -> io::Result<bool> {
        if self.end.is_flushed() {
            return Ok(false);
        }
        if let Some(bytes) = self.window.resize(clock::now(), sys::round_trip(&self.socket)) {
            SockRef::from(&*self.socket).set_send_buffer_size(bytes)?;
        }
        let written = self.end.flush(&*self.socket)?;
        self.window.written += written;
        Ok(written > 0)
    }

    /// Tells the desk to try again, if the socket has room for that.
    pub fn say_busy(&mut self) {
        _ = self.end.queue(&Reply::Busy).and_then(|()| self.flush());
    }

    /// Says that, and closes.
    pub fn dismiss(mut self) {
        self.say_busy();
    }
}

impl AsFd for Line {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }
}

impl Window {
    fn new(now: Instant) -> Self {
        Self {
            share_bytes: LEAST_SHARE_BYTES,
            path_bytes: 0,
            buffer_bytes: 0,
            least_round_trip: LONGEST_ROUND_TRIP,
            measured_from: now,
            written: 0,
        }
    }

    /// The size to ask the kernel for, if that has changed much.
    fn resize(&mut self, now: Instant, round_trip: Option<Duration>) -> Option<usize> {
        self.least_round_trip = self.least_round_trip.min(round_trip.unwrap_or(Duration::MAX));
        let elapsed = now - self.measured_from;
        if elapsed >= MEASURE_FOR.max(self.least_round_trip * 2) {
            let on_the_way = std::mem::take(&mut self.written) as f64 * self.least_round_trip.div_duration_f64(elapsed);
            // A quarter allows for jitter.
            let has_queue = round_trip.is_none_or(|it| it > self.least_round_trip * 5 / 4);
            let wanted = if has_queue { self.path_bytes * 3 / 4 } else { (self.path_bytes + self.share_bytes) * 5 / 4 };
            // The kernel doubles what it is given, and may spend over half of that on its own records.
            (self.path_bytes, self.measured_from) = (wanted.min(2 * on_the_way as usize), now);
        }
        let bytes = self.share_bytes + self.path_bytes;
        (bytes.abs_diff(self.buffer_bytes) > self.buffer_bytes / 16).then(|| {
            self.buffer_bytes = bytes;
            bytes
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Sends for four seconds with the least share, and gives the last rate and the longest queue at the link.
    /// The kernel lets `usable` times the size that it is given be in flight.
    fn rate_and_queue(round_trip: Duration, link_bytes_a_second: f64, usable: f64) -> (f64, f64) {
        let (mut now, step) = (Instant::default(), Duration::from_millis(1));
        let (mut window, mut rate, mut queue, mut longest) = (Window::new(now), 0.0, 0.0, 0.0);
        for _ in 0..4000 {
            window.resize(now, Some(round_trip + Duration::from_secs_f64(queue / link_bytes_a_second)));
            let in_flight = usable * window.buffer_bytes as f64;
            rate = (in_flight / round_trip.as_secs_f64()).min(link_bytes_a_second);
            queue = (in_flight - rate * round_trip.as_secs_f64()).max(0.0);
            window.written += (rate * step.as_secs_f64()) as usize;
            (now, longest) = (now + step, queue.max(longest));
        }
        (rate, longest)
    }

    #[test]
    fn the_window_fills_a_long_path_and_not_the_queue_of_a_narrow_one() {
        for usable in [0.8, 2.0] {
            let (rate, queue) = rate_and_queue(Duration::from_millis(20), 10e6, usable);
            assert!(rate > 9e6 && queue < 10e6 * 0.015, "{rate} {queue}");
            let (rate, queue) = rate_and_queue(Duration::from_micros(200), 1e6, usable);
            assert!(rate == 1e6 && queue < 2.2 * LEAST_SHARE_BYTES as f64, "{rate} {queue}");
        }
    }
}
