//! A token bucket in front of a link's queue. It drops what is over its rate, and delays nothing.

use lineside_workload::{Bursts, Nanos, START, Span};

pub(super) struct Policer {
    span: Span,
    bytes_per_ns: f64,
    burst_bytes: f64,
    tokens: f64,
    as_of: Nanos,
}

impl Policer {
    pub fn new(span: Span, allowed: Bursts) -> Self {
        let burst_bytes = allowed.burst_kib * 1024.0;
        Self { span, bytes_per_ns: allowed.gbit / 8.0, burst_bytes, tokens: burst_bytes, as_of: START }
    }

    pub fn admits(&mut self, now: Nanos, wire_bytes: u32) -> bool {
        if !self.span.contains(now) {
            return true;
        }
        self.tokens = (self.tokens + (now - self.as_of) as f64 * self.bytes_per_ns).min(self.burst_bytes);
        self.as_of = now;
        let conforms = self.tokens >= f64::from(wire_bytes);
        if conforms {
            self.tokens -= f64::from(wire_bytes);
        }
        conforms
    }
}
