//! A switch's thread: read what has come, pass it on in bundles, rest.

use std::collections::VecDeque;
use std::io;
use std::net::{SocketAddr, SocketAddrV4, UdpSocket};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use fixedbitset::FixedBitSet;
use hdrhistogram::Histogram;
use lineside_workload::{MILLISECOND, Nanos, Plan, nanos};
use nix::time::ClockId;

use crate::bundle::{self, Bundle, Sender};
use crate::packet::{Endpoint, wrapping_micros};
use crate::paths::GREETING_INTERVAL;
use crate::racks::Racks;
use crate::trunks::Trunks;
use crate::{Layout, Role, Stall, Statistics, clock, socket};

/// How long a switch rests after sending. A datagram costs much the same to send and to wake its receiver, whatever its
/// size. Resting for each lets bundles fill under load, and costs a quiet switch nothing.
struct Rests {
    per_trunk_bundle: Nanos,
    per_port_bundle: Nanos,
    longest: Nanos,
}

const ON_ONE_MACHINE: Rests = Rests { per_trunk_bundle: 25_000, per_port_bundle: 25_000, longest: MILLISECOND };
/// Between virtual machines a datagram also wakes a tunnel at each end, and any wake-up costs several times as much.
/// See `journal/a-thousand-desks.md`.
const ACROSS_MACHINES: Rests = Rests { per_trunk_bundle: 200_000, per_port_bundle: 100_000, longest: 2 * MILLISECOND };

/// A switch that has read this much sends before it reads more.
const MOST_BYTES_A_ROUND: usize = 1 << 20;

/// Our list of groups is repeated this often.
const LIST_INTERVAL: Nanos = 100 * MILLISECOND;
/// A changed list is sent no more often than this.
const CHANGED_LIST_INTERVAL: Nanos = 2 * MILLISECOND;

/// A switch that ports can attach to, but that passes nothing on yet.
pub struct Switch {
    socket: UdpSocket,
}

impl Switch {
    /// Listens on `address`, for ports and for other switches.
    pub fn bind(address: SocketAddrV4) -> io::Result<Self> {
        Ok(Self { socket: socket::bind(address, socket::LARGEST_BUFFER)? })
    }

    /// Where it listens.
    pub fn address(&self) -> io::Result<SocketAddrV4> {
        socket::address_of(&self.socket)
    }

    /// Starts work as switch `here` of `layout`. Run time is zero when the monotonic clock reads `origin`.
    pub fn start(self, plan: &Plan, layout: &Arc<Layout>, here: usize, origin: Nanos) -> io::Result<RunningSwitch> {
        let now = clock::monotonic() - origin;
        let work = Work {
            socket: self.socket,
            is_relay: layout.role_of(here) == Role::Relay,
            rests: if layout.spans_machines { ACROSS_MACHINES } else { ON_ONE_MACHINE },
            origin,
            racks: Racks::new(plan, here, layout.hosts_at(here), Trunks::new(layout.clone(), here, now)),
            join_delay: nanos(plan.network.join_ms / 1e3),
            joins: VecDeque::new(),
            listed: FixedBitSet::new(),
            listed_at: Nanos::MIN,
            greeted_at: Nanos::MIN,
            delays_us: Histogram::new_with_max(u32::MAX.into(), 2).expect("the bounds are valid"),
        };
        let stop = Arc::new(AtomicBool::new(false));
        let stopped = stop.clone();
        let thread = thread::Builder::new().name("switch".into()).spawn(move || work.run(&stopped))?;
        Ok(RunningSwitch { stop, thread: Some(thread) })
    }
}

/// A switch at work. It stops when dropped.
pub struct RunningSwitch {
    stop: Arc<AtomicBool>,
    thread: Option<JoinHandle<Statistics>>,
}

impl RunningSwitch {
    /// Stops the switch, and says what it did.
    pub fn stop(mut self) -> Statistics {
        self.stop.store(true, Ordering::Relaxed);
        let thread = self.thread.take().expect("only stop takes it");
        thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
    }
}

impl Drop for RunningSwitch {
    fn drop(&mut self) {
        self.stop.store(true, Ordering::Relaxed);
    }
}

struct Work {
    socket: UdpSocket,
    is_relay: bool,
    rests: Rests,
    origin: Nanos,
    racks: Racks,
    join_delay: Nanos,
    /// Ports' lists of groups, each with the time at which it takes effect.
    joins: VecDeque<(Nanos, Endpoint, FixedBitSet)>,
    /// What we last told other switches that we want.
    listed: FixedBitSet,
    listed_at: Nanos,
    greeted_at: Nanos,
    delays_us: Histogram<u64>,
}

impl Work {
    fn now(&self) -> Nanos {
        clock::monotonic() - self.origin
    }

    fn run(mut self, stop: &AtomicBool) -> Statistics {
        let mut buffer = vec![0; 1 << 16];
        let mut last_round = self.now();
        while !stop.load(Ordering::Relaxed) {
            let began = self.now();
            self.racks.statistics.stalls.extend(Stall::between(last_round, began, None));
            last_round = began;
            self.apply_joins(began);
            self.racks.release(began);
            let is_drained = self.read(began, &mut buffer);
            let next_word = self.list_groups(began).min(self.greet(began));
            let rest = self.post(began);
            if is_drained {
                thread::sleep(self.time_until(began + rest));
                let deadlines = [self.joins.front().map(|&(at, ..)| at), self.racks.next_arrival()];
                let wake_at = deadlines.into_iter().flatten().fold(next_word, Nanos::min);
                socket::wait_readable(&self.socket, self.time_until(wake_at));
            }
        }
        let cpu = ClockId::CLOCK_THREAD_CPUTIME_ID.now().map(Duration::from).unwrap_or_default();
        let delays_us = self.delays_us.iter_recorded().map(|step| (step.value_iterated_to(), step.count_at_value()));
        Statistics { cpu_s: cpu.as_secs_f64(), delays_us: delays_us.collect(), ..self.racks.into_statistics() }
    }

    fn time_until(&self, time: Nanos) -> Duration {
        Duration::from_nanos((time - self.now()).max(0) as u64)
    }

    /// Handles one round's worth of datagrams, and says whether that was all there were.
    fn read(&mut self, now: Nanos, buffer: &mut [u8]) -> bool {
        let mut bytes = 0;
        while bytes < MOST_BYTES_A_ROUND {
            let Ok((len, SocketAddr::V4(from))) = self.socket.recv_from(buffer) else { return true };
            self.handle_datagram(now, from, &buffer[..len]);
            bytes += len;
        }
        false
    }

    fn handle_datagram(&mut self, now: Nanos, from: SocketAddrV4, datagram: &[u8]) {
        let Some((sender, bundle)) = bundle::parse(datagram) else { return };
        let racks = &mut self.racks;
        if let Sender::Switch(switch) = sender {
            racks.trunks.heard_from(now, switch);
        }
        match (sender, bundle, Endpoint::from_address(from)) {
            (Sender::Port, _, None) | (Sender::Port, Bundle::Greeting(_) | Bundle::Detour(..), _) => {}
            (Sender::Switch(switch), Bundle::Greeting(greeting), _) => {
                racks.statistics.stalls.extend(racks.trunks.paths.greeted(now, switch, greeting));
            }
            (Sender::Switch(_), Bundle::Detour(to, datagram), _) => {
                let _the_receiver_counts_it = racks.trunks.pass_on(&self.socket, to, datagram);
            }
            (Sender::Port, Bundle::Packets(packets), Some(port)) => {
                racks.handle_sent(now, wrapping_micros(self.origin), port, packets);
            }
            (Sender::Port, Bundle::Groups(groups), Some(port)) => {
                self.joins.push_back((now + self.join_delay, port, groups));
            }
            (Sender::Switch(switch), Bundle::Groups(groups), _) => racks.trunks.set_groups(switch, groups),
            (Sender::Switch(switch), Bundle::Packets(packets), _) => {
                racks.trunks.count_missing(switch, &packets, &mut racks.statistics.dropped_by_fabric);
                racks.statistics.trunk_bytes_in += datagram.len() as u64;
                for packet in packets {
                    racks.statistics.trunk_packets_in += 1;
                    if self.is_relay { racks.trunks.forward(packet) } else { racks.descend(now, packet) }
                }
            }
        }
    }

    fn apply_joins(&mut self, now: Nanos) {
        while let Some((_, port, groups)) = self.joins.pop_front_if(|(at, ..)| *at <= now) {
            self.racks.set_groups(port, groups);
        }
    }

    /// Tells other switches what we want, if that is due, and says when it next will be.
    fn list_groups(&mut self, now: Nanos) -> Nanos {
        let changed =
            if self.is_relay { &mut self.racks.trunks.groups_changed } else { &mut self.racks.groups_changed };
        let due = self.listed_at + if *changed { CHANGED_LIST_INTERVAL } else { LIST_INTERVAL };
        if due > now {
            return due;
        }
        *changed = false;
        let groups = if self.is_relay { self.racks.trunks.groups() } else { self.racks.groups() };
        if !groups.ones().eq(self.listed.ones()) || self.listed_at + LIST_INTERVAL <= now {
            self.racks.trunks.ask_for(now, &self.socket, &groups);
            (self.listed, self.listed_at) = (groups, now);
        }
        self.listed_at + LIST_INTERVAL
    }

    /// Greets our neighbours, if that is due, and says when it next will be.
    fn greet(&mut self, now: Nanos) -> Nanos {
        if self.greeted_at + GREETING_INTERVAL <= now {
            self.racks.trunks.greet(now, &self.socket);
            self.greeted_at = now;
        }
        self.greeted_at + GREETING_INTERVAL
    }

    /// Sends everything that is queued, and returns how long to rest.
    fn post(&mut self, now: Nanos) -> Nanos {
        let to_trunks = self.racks.trunks.post(now, &self.socket, &mut self.racks.statistics) as Nanos;
        let to_ports = self.racks.post() as Nanos;
        let now_us = wrapping_micros(self.now());
        for sent_us in self.racks.drain_stamps() {
            // Across machines, the error in the clocks can exceed the delay.
            self.delays_us.saturating_record((now_us.wrapping_sub(sent_us) as i32).max(0) as u64);
        }
        (to_trunks * self.rests.per_trunk_bundle + to_ports * self.rests.per_port_bundle).min(self.rests.longest)
    }
}
