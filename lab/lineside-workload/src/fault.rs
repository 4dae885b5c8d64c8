//! What can go wrong, and to what.

use serde::{Deserialize, Serialize};

use crate::process::Process;
use crate::table::{self, Error, MOST, Table, count, not_negative, one_of, positive, real, within};
use crate::time::{FOREVER, START, Span};

const IP_AND_UDP_BYTES: usize = 28;

/// The most loss that does not impair.
pub(crate) const LIGHT_LOSS: f64 = 0.05;

/// One thing that happens to one target.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Fault {
    /// Which `[[fault]]` of the file this comes from. Where settings of a link overlap, the later entry wins.
    pub entry: usize,
    /// When. It may last [`FOREVER`], and is empty for a resubscription.
    pub span: Span,
    /// To what.
    pub target: Target,
    /// What happens.
    pub effect: Effect,
}

/// What a fault strikes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Target {
    /// A host's link or clock.
    Host(usize),
    /// A rack's uplink or switch.
    Rack(usize),
    /// One process.
    Process(Process),
}

/// A fault's `kind`, with its own keys.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Effect {
    /// Packets are lost, repeated, held or slowed.
    Link(Link),
    /// A rack's switch forgets who has joined which group, and learns nothing until the end.
    Forget,
    /// The process stops, as under SIGSTOP.
    Pause,
    /// The subscribing application is slow.
    Slow {
        /// How many messages it gets through.
        msgs_per_s: f64,
    },
    /// The process dies, and starts a new life at the end.
    Crash,
    /// The wall clock is wrong.
    Clock {
        /// By how much.
        step_ms: f64,
    },
    /// The subscriber changes topics. [`Plan::interest`](crate::Plan::interest) says which.
    Resubscribe {
        /// How many it swaps.
        topics: usize,
        /// How far its home moves round the ring.
        regions: i64,
    },
}

/// The keys of a `link` fault.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the format documents each key")]
pub struct Link {
    /// It acts on packets going towards the hosts.
    pub down: bool,
    /// It acts on packets going towards the core.
    pub up: bool,
    pub loss: f64,
    pub burst_ms: f64,
    pub duplicate: f64,
    pub reorder: f64,
    pub reorder_ms: f64,
    pub gbit: Option<f64>,
    pub buffer_kib: Option<f64>,
    pub delay_us: Option<f64>,
    #[serde(default)]
    pub mtu: Option<usize>,
    #[serde(default)]
    pub drops_multicast: bool,
    #[serde(default)]
    pub policer: Option<Bursts>,
    #[serde(default)]
    pub other_traffic: Option<Bursts>,
    #[serde(default)]
    pub stall: f64,
    #[serde(default)]
    pub stall_ms: f64,
    #[serde(default)]
    pub steal: f64,
    #[serde(default)]
    pub steal_ms: f64,
}

/// A mean rate, and how much of it may come at once.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Bursts {
    /// On the wire.
    pub gbit: f64,
    /// The size of a burst.
    pub burst_kib: f64,
}

impl Fault {
    /// Whether it takes multicast away for the whole run. That is no trouble but a kind of network, which has `peers`.
    pub fn rules_out_multicast(&self) -> bool {
        matches!(self.effect, Effect::Link(link) if link.drops_multicast && link.mtu.is_none())
            && self.span.from <= START
            && self.span.until >= FOREVER
    }

    /// Whether all that it does is to narrow a link, from before the feeds start and for good.
    pub fn narrows_throughout(&self) -> bool {
        matches!(self.effect, Effect::Link(link) if link.narrows() && link.loss <= LIGHT_LOSS)
            && !self.filters()
            && self.span.from <= 0
            && self.span.until >= FOREVER
    }

    /// Whether it is a trouble that stops some kinds of packet altogether, and passes the rest.
    pub fn filters(&self) -> bool {
        matches!(self.effect, Effect::Link(link) if link.drops_multicast || link.mtu.is_some())
            && !self.rules_out_multicast()
    }
}

impl Effect {
    /// The `kind` in the file.
    pub fn kind(&self) -> &'static str {
        match self {
            Effect::Link(_) => "link",
            Effect::Forget => "forget",
            Effect::Pause => "pause",
            Effect::Slow { .. } => "slow",
            Effect::Crash => "crash",
            Effect::Clock { .. } => "clock",
            Effect::Resubscribe { .. } => "resubscribe",
        }
    }

    pub(crate) fn read(table: &Table) -> Result<Effect, Error> {
        let common = ["kind", "on", "pick", "at_s", "for_s", "repeat", "every_s", "stagger_s"];
        let allow = |own: &[&str]| table.allow(&[&common, own].concat());
        Ok(match table.required("kind", table::text)?.as_str() {
            "link" => {
                #[rustfmt::skip]
                allow(&[
                    "dir", "loss", "burst_ms", "duplicate", "reorder", "reorder_ms", "gbit", "buffer_kib", "delay_us",
                    "mtu", "drops", "policer_gbit", "policer_burst_kib", "other_gbit", "other_burst_kib", "lan",
                    "stall", "stall_ms", "steal", "steal_ms",
                ])?;
                Effect::Link(Link::read(table)?)
            }
            "forget" => allow(&["lan"]).map(|()| Effect::Forget)?,
            "pause" => allow(&["subscriber"]).map(|()| Effect::Pause)?,
            "crash" => allow(&["subscriber"]).map(|()| Effect::Crash)?,
            "slow" => {
                allow(&["subscriber", "msgs_per_s"])?;
                Effect::Slow { msgs_per_s: table.required("msgs_per_s", positive)? }
            }
            "clock" => {
                allow(&["step_ms"])?;
                Effect::Clock { step_ms: table.required("step_ms", real)? }
            }
            "resubscribe" => {
                allow(&["subscriber", "topics", "move"])?;
                let regions = table.or("move", 0, table::integer)? as i64;
                Effect::Resubscribe { topics: table.required("topics", count(0..=MOST))?, regions }
            }
            _ => return Err(table.error("kind", "must be link, forget, pause, slow, crash, clock or resubscribe")),
        })
    }

    pub(crate) fn scaled(self, rate_div: f64) -> Effect {
        match self {
            Effect::Slow { msgs_per_s } => Effect::Slow { msgs_per_s: msgs_per_s / rate_div },
            Effect::Link(link) => Effect::Link(Link {
                gbit: link.gbit.map(|gbit| gbit / rate_div),
                buffer_kib: link.buffer_kib.map(|kib| scaled_kib(kib, rate_div)),
                policer: link.policer.map(|bursts| bursts.scaled(rate_div)),
                other_traffic: link.other_traffic.map(|bursts| bursts.scaled(rate_div)),
                ..link
            }),
            other => other,
        }
    }
}

fn scaled_kib(kib: f64, rate_div: f64) -> f64 {
    (kib / rate_div).max(kib.min(16.0))
}

impl Bursts {
    fn scaled(self, rate_div: f64) -> Bursts {
        Bursts { gbit: self.gbit / rate_div, burst_kib: scaled_kib(self.burst_kib, rate_div) }
    }

    fn read(table: &Table, rate_key: &str, burst_key: &str, default_kib: f64) -> Result<Option<Bursts>, Error> {
        let gbit = table.optional(rate_key, within(1e-6..=1e3))?;
        let burst_kib = table.optional(burst_key, within(0.1..=1e6))?;
        table.ensure(gbit.is_some() || burst_kib.is_none(), burst_key, format!("needs `{rate_key}`"))?;
        Ok(gbit.map(|gbit| Bursts { gbit, burst_kib: burst_kib.unwrap_or(default_kib) }))
    }
}

impl Link {
    /// Whether it changes how much the link can carry for the bus.
    pub fn narrows(&self) -> bool {
        self.gbit.is_some() || self.policer.is_some() || self.other_traffic.is_some()
    }

    /// Whether it passes every kind of packet, at full speed and with at most light loss.
    pub(crate) fn is_harmless(&self) -> bool {
        !self.narrows() && self.loss <= LIGHT_LOSS && !self.drops_multicast && self.mtu.is_none()
    }

    /// Whether it never passes a datagram with so many bytes of UDP payload.
    #[inline]
    pub fn stops(&self, payload_bytes: usize, is_multicast: bool) -> bool {
        (is_multicast && self.drops_multicast) || self.mtu.is_some_and(|mtu| payload_bytes + IP_AND_UDP_BYTES > mtu)
    }

    fn read(table: &Table) -> Result<Link, Error> {
        let directions = [("down", (true, false)), ("up", (false, true)), ("both", (true, true))];
        let (down, up) = table.or("dir", (true, false), one_of(&directions))?;
        Ok(Link {
            down,
            up,
            loss: table.or("loss", 0.0, within(0.0..=1.0))?,
            burst_ms: table.or("burst_ms", 0.0, not_negative)?,
            duplicate: table.or("duplicate", 0.0, within(0.0..=1.0))?,
            reorder: table.or("reorder", 0.0, within(0.0..=1.0))?,
            reorder_ms: table.or("reorder_ms", 1.0, not_negative)?,
            gbit: table.optional("gbit", positive)?,
            buffer_kib: table.optional("buffer_kib", positive)?,
            delay_us: table.optional("delay_us", not_negative)?,
            mtu: table.optional("mtu", count(68..=65_535))?,
            drops_multicast: table.or("drops", false, one_of(&[("multicast", true)]))?,
            policer: Bursts::read(table, "policer_gbit", "policer_burst_kib", 16.0)?,
            other_traffic: Bursts::read(table, "other_gbit", "other_burst_kib", 1.5)?,
            stall: table.or("stall", 0.0, within(0.0..=0.9))?,
            stall_ms: table.or("stall_ms", 1.0, positive)?,
            steal: table.or("steal", 0.0, within(0.0..=0.9))?,
            steal_ms: table.or("steal_ms", 1.0, positive)?,
        })
    }
}
