//! Where each host is, and how far hosts may run ahead of each other.
//!
//! A packet crosses two links within a rack and four between racks, and desks never send to desks. So racks are put in
//! two zones. The *near* zone has every rack with a publisher: its hosts can affect each other after two links' delay.
//! The *far* zone has the rest, which affect only the near zone and are affected only by it, after four. The zones
//! leapfrog: each far round covers eight links' delay, and no host ever gets a packet in its past.

use lineside_workload::{Effect, Nanos, Plan};

use crate::time::{micros, millis};

pub(crate) const NEAR: usize = 0;
pub(crate) const FAR: usize = 1;

/// Hosts run side by side for as long as no packet can pass between them, so no link may be instant.
pub(crate) const LEAST_DELAY: Nanos = 1_000;

pub(crate) struct Layout {
    /// No link is ever quicker than this.
    pub link_delay: Nanos,
    pub join_delay: Nanos,
    places: Vec<Place>,
    ports: Vec<usize>,
    zones: Vec<usize>,
    /// What the file asks for and cannot have.
    pub caveats: Vec<String>,
}

#[derive(Clone, Copy)]
pub(crate) struct Place {
    pub rack: usize,
    pub port: u32,
    pub zone: usize,
    /// The rack's position among those of its zone.
    pub rack_in_zone: usize,
}

impl Layout {
    pub fn new(plan: &Plan) -> Self {
        let least_delay = micros(link_delays_us(plan).fold(f64::INFINITY, f64::min));
        let link_delay = least_delay.max(LEAST_DELAY);
        let join_delay = millis(plan.network.join_ms).max(link_delay);
        let mut caveats = Vec::new();
        if link_delay > least_delay {
            caveats.push("link delays below 1 µs were raised to that".to_owned());
        }
        if join_delay > millis(plan.network.join_ms) {
            caveats.push("join_ms was raised to one link's delay".to_owned());
        }

        // A switch has to know of a join before the round in which it takes effect.
        let mut zones = vec![if join_delay >= 8 * link_delay { FAR } else { NEAR }; plan.racks];
        for publisher in &plan.publishers {
            zones[plan.hosts[publisher.host].rack] = NEAR;
        }
        let mut ports = vec![0; plan.racks];
        let places = plan.hosts.iter().map(|host| {
            let (rack, zone) = (host.rack, zones[host.rack]);
            ports[rack] += 1;
            let rack_in_zone = zones[..rack].iter().filter(|&&other| other == zone).count();
            Place { rack, port: ports[rack] as u32 - 1, zone, rack_in_zone }
        });
        Self { link_delay, join_delay, places: places.collect(), ports, zones, caveats }
    }

    #[inline]
    pub fn place(&self, host: u16) -> Place {
        self.places[usize::from(host)]
    }

    pub fn ports(&self, rack: usize) -> usize {
        self.ports[rack]
    }

    pub fn racks_in(&self, zone: usize) -> impl Iterator<Item = usize> {
        (0..self.zones.len()).filter(move |&rack| self.zones[rack] == zone)
    }

    pub fn hosts_in(&self, zone: usize) -> impl Iterator<Item = u16> {
        let hosts = u16::try_from(self.places.len()).expect("the simulator holds at most 65,535 hosts");
        (0..hosts).filter(move |&host| self.place(host).zone == zone)
    }
}

/// Every delay that some link has at some time.
pub(crate) fn link_delays_us(plan: &Plan) -> impl Iterator<Item = f64> {
    let by_faults = plan.faults_on_any_lan().filter_map(|fault| match &fault.effect {
        Effect::Link(link) => link.delay_us,
        _ => None,
    });
    by_faults.chain([plan.network.delay_us])
}
