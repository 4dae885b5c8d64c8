//! One direction of a link: a queue that drops at the tail, then a wire, and whatever faults act on them.

use fastrand::Rng;
use lineside_proto::{Destination, Purpose};
use lineside_workload::{self as workload, Effect, Nanos, Network, Plan, START, Span, Target};

use super::Route;
use super::lower_class::LowerClass;
use super::other_traffic::OtherTraffic;
use super::policer::Policer;
use super::steal::StolenQueue;
use crate::chance::chance;
use crate::layout::LEAST_DELAY;
use crate::time::{Phases, micros, millis};
use crate::traffic::Traffic;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Direction {
    /// Towards the hosts.
    Down,
    Up,
}

pub(crate) struct Link {
    shape: Phases<Shape>,
    /// When the queue will be empty.
    drained_at: Nanos,
    bucket_bytes: f64,
    lower_class: Option<LowerClass>,
    /// It takes the place of the queue, and has one class.
    stolen: Option<StolenQueue>,
    policers: Vec<Policer>,
    other_traffic: OtherTraffic,
    /// The bus's setting, by which it tells shadows from lanes.
    groups: u16,
    last_offer: Nanos,
    jitter: Nanos,
    last_arrival: Nanos,
    /// When the last stall that has held a packet ends.
    stalled_until: Nanos,
    rng: Rng,
    damage: Vec<Damage>,
    /// Indices into `damage`.
    active_damage: Phases<Vec<usize>>,
    /// What got through the queue, whether or not it was then lost.
    pub carried: Traffic,
    pub overflowed: u64,
    /// The nanoseconds of wire that it has been offered for each purpose, whether or not they fitted.
    pub offered: [f64; 9],
}

#[derive(Clone, Copy)]
struct Shape {
    nanos_per_byte: f64,
    /// The time it takes to send a full queue.
    depth: Nanos,
    delay: Nanos,
}

/// What one fault does to the packets that leave the queue.
struct Damage {
    fault: workload::Link,
    /// The current or next outage, if loss comes in bursts.
    outage: Span,
    /// The current or next stall.
    stall: Span,
}

impl Link {
    /// The link of a host or the uplink of a rack.
    pub fn new(plan: &Plan, lan: usize, owner: Target, direction: Direction) -> Self {
        let network = &plan.network;
        let (gbit, buffer_kib, jitter_us, place) = match owner {
            Target::Rack(rack) => (network.uplink_gbit, network.uplink_buffer_kib(), 0.0, 2 * rack + 1),
            Target::Host(host) => (network.host_gbit, network.buffer_kib, network.jitter_us, 2 * host),
            Target::Process(_) => unreachable!("a process has no link of its own"),
        };
        let mut faults: Vec<_> = (plan.faults_on_lan(lan).filter(|fault| fault.target == owner))
            .filter_map(|fault| match &fault.effect {
                Effect::Link(link) if [link.down, link.up][direction as usize] => Some((fault.entry, fault.span, link)),
                _ => None,
            })
            .collect();
        faults.sort_by_key(|&(entry, ..)| entry);

        let spans = || faults.iter().map(|&(_, span, _)| span);
        let shape_at = |at| {
            let latest = |value: fn(&workload::Link) -> Option<f64>| {
                faults.iter().rev().filter(|(_, span, _)| span.contains(at)).find_map(|(.., link)| value(link))
            };
            let nanos_per_byte = 8.0 / latest(|link| link.gbit).unwrap_or(gbit);
            let depth = latest(|link| link.buffer_kib).unwrap_or(buffer_kib) * 1024.0 * nanos_per_byte;
            let delay = micros(latest(|link| link.delay_us).unwrap_or(network.delay_us));
            Shape { nanos_per_byte, depth: depth as Nanos, delay: delay.max(LEAST_DELAY) }
        };
        let active_at = |at| (0..faults.len()).filter(|&index| faults[index].1.contains(at)).collect();
        let before = |span: Span| Span { from: span.from, until: span.from };
        Self {
            shape: Phases::new(shape_at(START), spans(), shape_at),
            drained_at: START,
            bucket_bytes: 0.0,
            lower_class: (network.classes > 1).then(LowerClass::new),
            stolen: StolenQueue::new(
                faults.iter().map(|&(_, span, link)| (span, link)),
                chance(plan.seed, "steal", [place, 2 * lan + direction as usize]),
            ),
            policers: faults.iter().filter_map(|&(_, span, link)| Some(Policer::new(span, link.policer?))).collect(),
            other_traffic: OtherTraffic::new(
                faults.iter().filter_map(|&(_, span, link)| Some((span, link.other_traffic?))),
                chance(plan.seed, "other traffic", [place, 2 * lan + direction as usize]),
            ),
            groups: network.group_budget(),
            last_offer: START,
            jitter: if direction == Direction::Down { micros(jitter_us) } else { 0 },
            last_arrival: START,
            stalled_until: START,
            rng: chance(plan.seed, "link", [place, 2 * lan + direction as usize]),
            damage: (faults.iter())
                .map(|&(_, span, link)| Damage { fault: *link, outage: before(span), stall: before(span) })
                .collect(),
            active_damage: Phases::new(Vec::new(), spans(), active_at),
            carried: Traffic::default(),
            overflowed: 0,
            offered: [0.0; 9],
        }
    }

    /// Makes it a shaper, which lets the first so many bytes of its queue through at once.
    pub fn with_bucket(self, bytes: u32) -> Self {
        Self { bucket_bytes: bytes.into(), ..self }
    }

    /// Offers a packet at `now`, which never goes back. `arrive` is told when each copy, if any, reaches the far end.
    #[inline]
    pub fn carry(&mut self, now: Nanos, wire_bytes: u32, purpose: Purpose, to: Route, mut arrive: impl FnMut(Nanos)) {
        assert!(now >= self.last_offer, "a queue was offered packets out of order");
        self.last_offer = now;
        let is_lower = self.lower_class.is_some()
            && match to {
                Route::Group(group) => purpose.is_catch_up(Destination::Group(group), self.groups),
                Route::Socket { .. } => purpose == Purpose::CatchUp,
            };
        self.offered[purpose as usize] += f64::from(wire_bytes) * self.shape.current().nanos_per_byte;
        while let Some((at, packets)) = self.other_traffic.take_burst(now) {
            packets.for_each(|bytes| _ = self.enqueue(at, bytes, false));
        }
        let conforms = self.policers.iter_mut().all(|policer| policer.admits(now, wire_bytes));
        let Some(sent_at) = conforms.then(|| self.enqueue(now, wire_bytes, is_lower)).flatten() else {
            self.overflowed += 1;
            return;
        };
        self.carried.add(purpose, wire_bytes);

        // Faults are drawn in order of time, so the lower class meets those that the upper one has reached.
        let drawn_at = if is_lower { self.drained_at.max(now) } else { sent_at };
        while self.active_damage.advance(drawn_at).is_some() {}
        let (mut copies, mut held) = (1, 0);
        for &index in self.active_damage.current() {
            let damage = &mut self.damage[index];
            if damage.loses(drawn_at, &mut self.rng) {
                return;
            }
            if damage.fault.stops(wire_bytes as usize - Network::WIRE_OVERHEAD_BYTES, matches!(to, Route::Group(_))) {
                return;
            }
            if damage.fault.stall > 0.0 {
                let workload::Link { stall, stall_ms, .. } = damage.fault;
                if is_in_spell(&mut damage.stall, drawn_at, (stall, stall_ms), &mut self.rng) {
                    self.stalled_until = self.stalled_until.max(damage.stall.until);
                }
            }
            if happens(damage.fault.duplicate, &mut self.rng) {
                copies += 1;
            }
            if happens(damage.fault.reorder, &mut self.rng) {
                held += self.rng.i64(0..=millis(damage.fault.reorder_ms));
            }
        }

        let credit = (self.bucket_bytes * self.shape.current().nanos_per_byte) as Nanos;
        let mut at = (sent_at - credit).max(now).max(self.stalled_until) + self.shape.current().delay;
        if self.jitter > 0 {
            let lower = self.lower_class.as_mut().filter(|_| is_lower);
            let last_arrival = lower.map_or(&mut self.last_arrival, |lower| &mut lower.last_arrival);
            at = (at + self.rng.i64(0..=self.jitter)).max(*last_arrival);
            *last_arrival = at;
        }
        (0..copies).for_each(|_| arrive(at + held));
    }

    pub fn queue_at(&self, now: Nanos) -> Nanos {
        (self.drained_at - now).max(0)
    }

    /// When the packet's last bit leaves, unless the queue has no room for it.
    #[inline]
    fn enqueue(&mut self, now: Nanos, wire_bytes: u32, is_lower: bool) -> Option<Nanos> {
        self.lower_class.iter_mut().for_each(|lower| lower.advance(now, self.drained_at, self.shape.current().depth));
        while self.shape.next_change() <= now {
            // The queue holds bytes, so a change of speed changes how long it takes to drain.
            let changed_at = self.shape.next_change();
            let Some(old) = self.shape.advance(now) else { break };
            let backlog_bytes = (self.drained_at - changed_at).max(0) as f64 / old.nanos_per_byte;
            self.drained_at = changed_at + (backlog_bytes * self.shape.current().nanos_per_byte) as Nanos;
            let factor = self.shape.current().nanos_per_byte / old.nanos_per_byte;
            self.lower_class.iter_mut().for_each(|lower| lower.stretch(factor));
        }
        let shape = self.shape.current();
        let length = (f64::from(wire_bytes) * shape.nanos_per_byte + 0.5) as Nanos;
        if let Some(stolen) = &mut self.stolen {
            return stolen.enqueue(now, length, shape.depth).inspect(|&sent_at| self.drained_at = sent_at);
        }
        if let Some(lower) = &mut self.lower_class {
            if is_lower {
                return lower.enqueue(self.drained_at, length, shape.depth);
            } else if self.drained_at < now {
                self.drained_at = now + lower.take_wire();
            }
        }
        let sent_at = self.drained_at.max(now) + length;
        (sent_at - now <= shape.depth).then(|| {
            self.drained_at = sent_at;
            sent_at
        })
    }
}

impl Damage {
    #[inline]
    fn loses(&mut self, now: Nanos, rng: &mut Rng) -> bool {
        let workload::Link { loss, burst_ms, .. } = self.fault;
        if burst_ms == 0.0 || loss == 0.0 || loss == 1.0 {
            return happens(loss, rng);
        }
        is_in_spell(&mut self.outage, now, (loss, burst_ms), rng)
    }
}

/// Spells of one length take a share of the time, with exponential gaps between them. `spell` is the current or next one.
#[inline]
pub(super) fn is_in_spell(spell: &mut Span, now: Nanos, (share, length_ms): (f64, f64), rng: &mut Rng) -> bool {
    while spell.until <= now {
        let gap_ms = -(1.0 - rng.f64()).ln() * length_ms * (1.0 - share) / share;
        let from = spell.until.saturating_add(millis(gap_ms));
        *spell = Span { from, until: from.saturating_add(millis(length_ms).max(1)) };
    }
    spell.from <= now
}

#[inline]
fn happens(probability: f64, rng: &mut Rng) -> bool {
    probability > 0.0 && rng.f64() < probability
}

#[cfg(test)]
mod tests {
    use lineside_workload::{MILLISECOND, Scale, Workload};

    use super::*;

    const TO: Route = Route::Socket { host: 1, port: 1 };

    /// The link into the only desk, under one fault.
    fn link(fault: &str) -> Link {
        let text = format!(
            "duration_s = 9\n\
             feed = [{{ name = 'f', publishers = 1, racks = [0, 0], topics = 8, rate = 1 }}]\n\
             desks = [{{ name = 'd', count = 1, racks = [0, 0], topics = 1 }}]\n\
             [[fault]]\nkind = 'link'\non = 'desks'\n{fault}"
        );
        Link::new(&Plan::new(&Workload::parse(&text).unwrap(), Scale::default()), 0, Target::Host(1), Direction::Down)
    }

    /// Offers 1,000-byte packets `gap` apart, and returns each arrival with its packet's number.
    fn arrivals(link: &mut Link, packets: i64, gap: Nanos) -> Vec<(Nanos, i64)> {
        let mut arrivals = Vec::new();
        for number in 0..packets {
            link.carry(number * gap, 1000, Purpose::Data, TO, |at| arrivals.push((at, number)));
        }
        arrivals
    }

    #[test]
    fn a_slow_port_fills_its_queue_then_drops_at_the_tail() {
        let mut link = link("gbit = 0.008\nbuffer_kib = 20");
        let arrivals = arrivals(&mut link, 100, 0);
        assert_eq!((arrivals.len(), link.overflowed), (20, 80));
        assert!((25_000..=45_000).contains(&(arrivals[19].0 - 20 * MILLISECOND)), "{arrivals:?}");
    }

    #[test]
    fn with_two_classes_catch_up_gets_what_is_left_and_delays_live_packets_by_less_than_one_of_its_own() {
        // A packet takes 1 ms. Live ones come every 4 ms, and catch-up asks for the whole link besides.
        let mut link = link("gbit = 0.008\nbuffer_kib = 20\n[network]\nclasses = 2");
        let (mut live_waits, mut catch_up_waits) = (Vec::new(), Vec::new());
        for now in (0..4000).map(|n| n * MILLISECOND) {
            link.carry(now, 1000, Purpose::CatchUp, TO, |at| catch_up_waits.push((at - now) / MILLISECOND));
            if now % (4 * MILLISECOND) == 0 {
                link.carry(now + 1, 1000, Purpose::Data, TO, |at| live_waits.push((at - now) / MILLISECOND));
            }
        }
        assert_eq!(live_waits, [1; 1000]);
        assert!((3000..3030).contains(&catch_up_waits.len()), "{}", catch_up_waits.len());
        assert!(catch_up_waits[2000..].iter().all(|wait| (24..=32).contains(wait)), "{catch_up_waits:?}");
    }

    #[test]
    fn a_policer_passes_its_burst_and_its_rate_and_delays_nothing() {
        // It allows a packet a millisecond, and is offered ten.
        let mut link = link("policer_gbit = 0.008\npolicer_burst_kib = 20\nat_s = 0\nfor_s = 1");
        let arrivals = arrivals(&mut link, 11_000, 100_000);
        assert_eq!(arrivals[21].1, 21);
        assert_eq!((arrivals.len(), link.overflowed), (20 + 1000 + 1000, 8980));
        assert!(arrivals.iter().all(|(at, number)| at - number * 100_000 < 50_000));
    }

    #[test]
    fn other_traffic_delays_packets_as_queueing_theory_says_and_can_fill_the_queue() {
        let mean_wait_ms = |other: &str| {
            let mut link = link(&format!("gbit = 0.012288\nbuffer_kib = 300\n{other}"));
            let arrivals = arrivals(&mut link, 20_000, 100 * MILLISECOND);
            let waits = arrivals.iter().map(|(at, number)| (at - number * 100 * MILLISECOND) as f64 / 1e6);
            (waits.sum::<f64>() / arrivals.len() as f64 - 0.686, link.overflowed)
        };
        // In an M/D/1 queue that is half full, the mean wait is half of a burst's 1 ms or 10 ms.
        assert!((0.47..0.53).contains(&mean_wait_ms("other_gbit = 0.006144").0));
        assert!((4.7..5.3).contains(&mean_wait_ms("other_gbit = 0.006144\nother_burst_kib = 15").0));
        let (wait_ms, dropped) = mean_wait_ms("other_gbit = 0.024");
        assert!((190.0..200.0).contains(&wait_ms) && dropped > 2000, "{wait_ms} {dropped}");
        assert!(mean_wait_ms("other_gbit = 0.024\nfor_s = 0.5").0 < 0.01);
    }

    #[test]
    fn jitter_keeps_order_and_a_reorder_fault_does_not() {
        assert!(arrivals(&mut link("loss = 0"), 1000, 1000).is_sorted());
        assert!(!arrivals(&mut link("reorder = 0.1"), 1000, 1000).is_sorted());
    }

    #[test]
    fn loss_and_duplication_happen_as_often_as_asked() {
        let count = |fault| arrivals(&mut link(fault), 100_000, 10_000).len();
        assert!((98_850..99_150).contains(&count("loss = 0.01")));
        assert!((109_500..110_500).contains(&count("duplicate = 0.1")));
        assert_eq!(count("loss = 1\ndir = 'up'"), 100_000);
        assert_eq!(count("loss = 1\nat_s = 0.25\nfor_s = 0.5"), 50_000);
    }

    #[test]
    fn a_filter_stops_just_what_it_names() {
        // A thousand bytes on the wire are 962 of IP.
        let count = |fault| arrivals(&mut link(fault), 10, 10_000).len();
        assert_eq!(["mtu = 961", "mtu = 962", "drops = 'multicast'"].map(count), [0, 10, 10]);
        link("drops = 'multicast'").carry(0, 100, Purpose::Data, Route::Group(lineside_proto::Group(1)), |_| panic!());
    }

    #[test]
    fn a_stall_holds_packets_in_order_and_loses_none() {
        let arrivals = arrivals(&mut link("stall = 0.1\nstall_ms = 5"), 500_000, 10_000);
        let waits = || arrivals.iter().map(|(at, number)| at - number * 10_000);
        assert!(arrivals.len() == 500_000 && arrivals.is_sorted());
        assert!((40_000..60_000).contains(&waits().filter(|&wait| wait > 50_000).count()));
        assert_eq!(waits().max().unwrap() / MILLISECOND, 5);
    }

    #[test]
    fn stolen_time_narrows_a_link_and_overflows_it_in_runs() {
        // A packet takes 0.1 ms, and one comes every 0.125.
        let arrivals = arrivals(&mut link("gbit = 0.08\nbuffer_kib = 100\nsteal = 0.5\nsteal_ms = 5"), 80_000, 125_000);
        assert!((47_000..53_000).contains(&arrivals.len()), "{}", arrivals.len());
        assert!(arrivals.windows(2).all(|pair| pair[1].0 - pair[0].0 >= 80_000));
        assert!(arrivals.windows(2).any(|pair| pair[1].1 - pair[0].1 >= 40));
    }

    #[test]
    fn bursts_last_exactly_as_long_as_asked() {
        let arrivals = arrivals(&mut link("loss = 0.05\nburst_ms = 1"), 500_000, 10_000);
        assert!((470_000..480_000).contains(&arrivals.len()));
        let runs = arrivals.windows(2).map(|pair| pair[1].1 - pair[0].1 - 1);
        assert_eq!(runs.filter(|&lost| lost > 0).min(), Some(100));
    }
}
