//! Keeps the kernel's links in the state that the workload's `link` faults call for.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::time::Duration;

use lineside_testnet::{Delay, Direction, Link, Network, Rate};
use lineside_workload::{Effect, Fault, Nanos, Plan, START, Target};

use crate::real::RunClock;

pub struct LinkFaults<'a> {
    plan: &'a Plan,
    lan: usize,
    network: &'a Network,
    in_force: Conditions,
    /// By host.
    delays: BTreeMap<usize, Delay>,
}

type Conditions = BTreeMap<(Link, Direction), Condition>;

/// All the faults on one direction of one link, taken together.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
struct Condition {
    loss: f64,
    gbit: Option<f64>,
    buffer_kib: Option<f64>,
    mtu: Option<usize>,
    drops_multicast: bool,
    delay_us: Option<f64>,
}

impl<'a> LinkFaults<'a> {
    pub fn new(plan: &'a Plan, lan: usize, network: &'a Network) -> Self {
        Self { plan, lan, network, in_force: Conditions::new(), delays: BTreeMap::new() }
    }

    /// Makes each change when it is due, until the sender of `finished` is dropped. Returns when each was due, and when it
    /// was made: a change of speed waits for the kernel's one lock on network configuration.
    pub fn follow(mut self, clock: RunClock, finished: Receiver<()>) -> io::Result<BTreeMap<Nanos, Nanos>> {
        let faults = self.plan.faults_on_lan(self.lan).filter(|fault| matches!(fault.effect, Effect::Link(_)));
        let times: BTreeSet<Nanos> = faults.flat_map(|fault| [fault.span.from, fault.span.until]).collect();
        let mut made_at = BTreeMap::new();
        for &time in times.range(START + 1..self.plan.end) {
            if finished.recv_timeout(clock.until(time)) != Err(RecvTimeoutError::Timeout) {
                break;
            }
            self.apply(time.max(clock.now()))?;
            made_at.insert(time, clock.now());
        }
        Ok(made_at)
    }

    pub fn apply(&mut self, time: Nanos) -> io::Result<()> {
        let wanted = conditions_at(self.plan, self.lan, time);
        let (mut losses, mut rates) = (Vec::new(), Vec::new());
        for key @ &(link, direction) in wanted.keys().chain(self.in_force.keys()).collect::<BTreeSet<_>>() {
            let [old, new] =
                [&self.in_force, &wanted].map(|conditions| conditions.get(key).copied().unwrap_or_default());
            if new.loss != old.loss {
                losses.push((link, direction, new.loss));
            }
            if (new.mtu, new.drops_multicast) != (old.mtu, old.drops_multicast) {
                self.network.set_filter(link, direction, new.mtu, !new.drops_multicast)?;
            }
            if let Link::Host(host) = link
                && new.delay_us != old.delay_us
            {
                self.delays.remove(&host);
                if let Some(delay_us) = new.delay_us {
                    self.delays.insert(host, self.network.delay(host, Duration::from_micros(delay_us as u64))?);
                }
            }
            if self.rate(link, new) != self.rate(link, old) {
                rates.push((link, direction, self.rate(link, new)));
            }
        }
        self.in_force = wanted;
        self.network.set_losses(&losses)?;
        rates.into_iter().try_for_each(|(link, direction, rate)| self.network.set_rate(link, direction, rate))
    }

    fn rate(&self, link: Link, condition: Condition) -> Option<Rate> {
        let network = &self.plan.network;
        let usual_kib = if matches!(link, Link::Rack(_)) { network.uplink_buffer_kib() } else { network.buffer_kib };
        let buffer_bytes = (condition.buffer_kib.unwrap_or(usual_kib) * 1024.0) as u64;
        Some(Rate { bits_per_s: (condition.gbit? * 1e9) as u64, buffer_bytes })
    }
}

/// It takes a thread for each host, so it is made only for the lag of one LAN behind the other.
pub fn is_delay_made(plan: &Plan, fault: &Fault) -> bool {
    plan.workload.faults[fault.entry].lan.is_some()
        && matches!((fault.target, fault.effect), (Target::Host(_), Effect::Link(link)) if !link.down)
}

fn conditions_at(plan: &Plan, lan: usize, time: Nanos) -> Conditions {
    let mut active: Vec<_> = plan.faults_on_lan(lan).filter(|fault| fault.span.contains(time)).collect();
    active.sort_by_key(|fault| fault.entry);
    let mut conditions = Conditions::new();
    for fault in active {
        let Effect::Link(effect) = &fault.effect else { continue };
        let link = match fault.target {
            Target::Host(host) => Link::Host(host),
            Target::Rack(rack) if plan.hosts.iter().any(|host| host.rack == rack) => Link::Rack(rack),
            _ => continue,
        };
        for direction in
            [effect.down.then_some(Direction::Down), effect.up.then_some(Direction::Up)].into_iter().flatten()
        {
            let condition = conditions.entry((link, direction)).or_default();
            condition.loss = 1.0 - (1.0 - condition.loss) * (1.0 - effect.loss);
            condition.mtu = condition.mtu.into_iter().chain(effect.mtu).min();
            condition.drops_multicast |= effect.drops_multicast;
            condition.delay_us = effect.delay_us.filter(|_| is_delay_made(plan, fault)).or(condition.delay_us);
            condition.gbit = effect.gbit.or(condition.gbit);
            condition.buffer_kib = effect.buffer_kib.or(condition.buffer_kib);
        }
    }
    conditions
}

#[cfg(test)]
mod tests {
    use lineside_workload::{SECOND, Scale, Workload};

    use super::*;

    #[test]
    fn overlapping_losses_compound_and_the_later_entry_sets_the_speed() {
        let text = r#"
            duration_s = 9
            feed = [{ name = "f", publishers = 1, racks = [0, 0], topics = 8, rate = 1 }]
            desks = [{ name = "d", count = 1, racks = [1, 1], topics = 1 }]
            fault = [
                { kind = "link", on = "d", at_s = 2, for_s = 2, loss = 0.5, gbit = 1, buffer_kib = 64 },
                { kind = "link", on = "d", at_s = 1, for_s = 2, loss = 0.5, gbit = 2, dir = "both" },
            ]"#;
        let plan = Plan::new(&Workload::parse(text).unwrap(), Scale::default());
        let at = |second, direction| conditions_at(&plan, 0, second * SECOND).get(&(Link::Host(1), direction)).copied();
        assert_eq!(
            at(2, Direction::Down),
            Some(Condition { loss: 0.75, gbit: Some(2.0), buffer_kib: Some(64.0), ..Default::default() })
        );
        assert_eq!(at(2, Direction::Up), Some(Condition { loss: 0.5, gbit: Some(2.0), ..Default::default() }));
        assert_eq!(
            at(3, Direction::Down),
            Some(Condition { loss: 0.5, gbit: Some(1.0), buffer_kib: Some(64.0), ..Default::default() })
        );
        assert_eq!(at(4, Direction::Down), None);
    }
}
