//! When a process is alive, and when it is impaired. Both follow from the faults alone, never from the bus.

use crate::Feed;
use crate::fault::{Effect, Fault, LIGHT_LOSS, Link, Target};
use crate::plan::Plan;
use crate::process::Process;
use crate::time::{FOREVER, MILLISECOND, Nanos, SECOND, START, Span, Spans};

/// The format's quarter of a second: how long around a message a topic must be held for it to be owed, and how long
/// before a fault its impairment begins.
pub const MARGIN: Nanos = 250 * MILLISECOND;

/// A bus must work on any path that carries packets of this size.
const LEAST_MTU: usize = 1280;

/// The bus's default, in bytes a second.
const UNICAST_BUDGET: f64 = (32 << 20) as f64;
const PEAK_OVER_MEAN: f64 = 3.0;

impl Plan {
    /// The lives of a process, between its crashes. The last may go on [`FOREVER`].
    pub fn lives(&self, process: Process) -> Vec<Span> {
        let mut lives = Vec::new();
        let mut from = START;
        let crashes = self.faults_of(process).filter(|fault| fault.effect == Effect::Crash);
        let mut crashes: Vec<Span> = crashes.map(|fault| fault.span).collect();
        crashes.sort();
        // Not `Spans`, which would forget a crash that takes no time.
        for down in crashes {
            lives.push(Span { from, until: down.from });
            from = from.max(down.until);
        }
        lives.push(Span { from, until: FOREVER });
        lives.retain(|life| !life.is_empty() && life.from < self.end);
        lives
    }

    /// When a process is impaired.
    pub fn impairment(&self, process: Process) -> Spans {
        self.faults_of(process).filter_map(|fault| self.impairment_by(fault)).collect()
    }

    /// When each publisher is impaired. Quicker than asking for each, where desks have many faults.
    pub fn publishers_impairment(&self) -> Vec<Spans> {
        self.publishers_impairment_by(|_| true)
    }

    /// By publisher: when it or a subscriber is impaired by anything but a link that is narrow throughout.
    pub fn troubles_between(&self, subscriber: usize) -> Vec<Spans> {
        let is_trouble = |fault: &Fault| !fault.narrows_throughout();
        let own = self.faults_of(Process::Subscriber(subscriber)).filter(|fault| is_trouble(fault));
        let own: Spans = own.filter_map(|fault| self.impairment_by(fault)).collect();
        self.publishers_impairment_by(is_trouble).iter().map(|theirs| theirs.union(&own)).collect()
    }

    fn publishers_impairment_by(&self, counts: impl Fn(&Fault) -> bool) -> Vec<Spans> {
        let mut impaired = vec![Spans::default(); self.publishers.len()];
        for (fault, span) in self
            .faults
            .iter()
            .filter(|fault| counts(fault))
            .filter_map(|fault| Some((fault, self.impairment_by(fault)?)))
        {
            let struck = (0..impaired.len()).filter(|&index| self.strikes(fault, Process::Publisher(index)));
            struck.for_each(|index| impaired[index].insert(span));
        }
        impaired
    }

    /// When a fault impairs whatever it strikes, if it is of a kind that does.
    pub fn impairment_by(&self, fault: &Fault) -> Option<Span> {
        let Span { from, mut until } = fault.span;
        if self.must_be_got_over(fault) {
            until = until.min(from.max(0) + SECOND);
        }
        let recovery = match fault.effect {
            Effect::Crash => MARGIN,
            Effect::Link(_) if is_mild(fault) => return None,
            Effect::Link(_) | Effect::Forget | Effect::Pause | Effect::Slow { .. } => {
                (until - from).min(self.window) + 2 * SECOND
            }
            Effect::Clock { .. } | Effect::Resubscribe { .. } => return None,
        };
        Some(Span { from: from - MARGIN, until: (until + recovery).min(FOREVER) })
    }

    /// Whether a bus has only a second in which to get over a fault, however long that stays.
    pub fn must_be_got_over(&self, fault: &Fault) -> bool {
        let copies_will_do = || self.copies_fit() && self.are_publishers_known_during(fault.span);
        match fault.effect {
            Effect::Link(link) if is_light(link) && fault.filters() => {
                link.mtu.is_none_or(|mtu| mtu >= LEAST_MTU) && (!link.drops_multicast || copies_will_do())
            }
            Effect::Forget => copies_will_do(),
            _ => false,
        }
    }

    /// Whether the default `unicast_budget` surely has room to copy any feed to every subscriber.
    pub fn copies_fit(&self) -> bool {
        let cost = |feed: &Feed| {
            let peak = feed.profile.iter().map(|&(_, factor)| factor).fold(PEAK_OVER_MEAN, f64::max);
            // With its parity and a probe, each of which counts as 500 bytes at least.
            feed.rate / self.scale.rate_div as f64 * (feed.size.start() + feed.size.end() + 1500) as f64 * peak
        };
        self.workload.feeds.iter().map(cost).fold(0.0, f64::max) * self.subscribers.len() as f64 <= UNICAST_BUDGET
    }

    /// Whether it has room for the bare messages of any feed at its busiest, if every subscriber takes them all.
    pub fn messages_fit(&self) -> bool {
        self.workload.feeds.iter().all(|feed| {
            let peak = feed.profile.iter().map(|&(_, factor)| factor).fold(1.0, f64::max);
            let bytes = feed.rate / self.scale.rate_div as f64 * (feed.size.start() + feed.size.end()) as f64 / 2.0;
            bytes * peak * self.subscribers.len() as f64 <= UNICAST_BUDGET
        })
    }

    /// Whether all had met before the feeds began, and nobody restarts until this time is over.
    fn are_publishers_known_during(&self, span: Span) -> bool {
        self.faults.iter().take_while(|fault| fault.span.from < span.until).all(|fault| match fault.effect {
            Effect::Crash => false,
            _ => fault.span.from >= 0 || is_mild(fault),
        })
    }

    /// Whether faults may have kept a publisher from being heard by a subscriber for the whole window before this time.
    /// A slow application still hears it, and so does one that is only catching up.
    pub fn may_hide_for_a_window(&self, publisher: usize, subscriber: usize, at: Nanos) -> bool {
        let ends = [Process::Publisher(publisher), Process::Subscriber(subscriber)];
        let faults = ends.into_iter().flat_map(|process| self.faults_of(process));
        let hidden = faults.filter(|fault| !matches!(fault.effect, Effect::Slow { .. })).filter_map(|fault| {
            let Span { from, until } = self.impairment_by(fault)?;
            Some(Span { from, until: until.min(fault.span.until + 2 * SECOND) })
        });
        hidden.collect::<Spans>().gaps_in(Span { from: at - self.window, until: at }).is_empty()
    }

    /// Whether a subscriber must be given `peers`, because some publisher's multicast will never reach it.
    pub fn needs_peers(&self, subscriber: usize) -> bool {
        let mut ends = (0..self.publishers.len()).map(Process::Publisher).chain([Process::Subscriber(subscriber)]);
        let faults = Vec::from_iter(self.faults.iter().filter(|fault| fault.rules_out_multicast()));
        ends.any(|process| faults.iter().any(|fault| self.strikes(fault, process)))
    }

    /// The faults that strike a process, its host or its rack.
    pub fn faults_of(&self, process: Process) -> impl Iterator<Item = &Fault> {
        self.faults.iter().filter(move |fault| self.strikes(fault, process))
    }

    /// Whether a fault is of a process, its host or its rack.
    pub fn strikes(&self, fault: &Fault, process: Process) -> bool {
        match fault.target {
            Target::Process(struck) => struck == process,
            Target::Host(host) => host == self.host_of(process),
            Target::Rack(rack) => rack == self.hosts[self.host_of(process)].rack,
        }
    }
}

fn is_light(link: Link) -> bool {
    !link.narrows() && link.loss <= LIGHT_LOSS
}

fn is_mild(fault: &Fault) -> bool {
    matches!(fault.effect, Effect::Link(link) if is_light(link)) && !fault.filters()
}
