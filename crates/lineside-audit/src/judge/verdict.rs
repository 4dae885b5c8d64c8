//! The rules, and how each fared.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use crate::record::{MS, Micros, Scene};

const EXAMPLES_KEPT: usize = 5;
/// With more excused than this, a run proves nothing.
const MOST_STARVED_PERCENT: Micros = 20;

/// They bind a crowd too, but it has no twins, no full window and no fault that outlasts one.
const NOT_PROVOKED_BY_CROWD: [Rule; 4] = [Rule::Twins, Rule::RefusedOnlyWhenFull, Rule::FullWindow, Rule::NoStall];

/// They bind every scene, but only one is sure to provoke them all.
const PROVOKED_BY_SLOW: [Rule; 9] = {
    use Rule::*;
    [NeverYounger, LittleOlder, BehindTold, WarnedFirst, BehindTrue, AnswerTrue, DeafTold, DeafTrue, Alternating]
};
/// Which of these apply depends on the link's width, and on who was struck.
const ONLY_BEHIND_A_BOTTLENECK: [Rule; 3] = [Rule::Spared, Rule::CaughtUp, Rule::Prompt];
/// What every case of the narrow family puts to the test. The other rules bind it too.
const PROVOKED_BY_NARROW: [Rule; 5] =
    [Rule::Genuine, Rule::InOrder, Rule::NoSilentGap, Rule::NeverWaits, Rule::Bounded];

const ONLY_OF_STATE: [Rule; 6] =
    [Rule::MapTrue, Rule::EveryChange, Rule::StaleTold, Rule::LookupTrue, Rule::SyncedTrue, Rule::Heals];

macro_rules! rules {
    ($($rule:ident: $promise:literal, $text:literal;)*) => {
        /// Something that the documents promise, in a form that a record can contradict.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
        pub enum Rule { $(#[doc = $text] $rule,)* }

        impl Rule {
            /// Every rule, by promise.
            pub const ALL: &[Self] = &[$(Self::$rule,)*];

            fn describe(self) -> (&'static str, &'static str) {
                match self { $(Self::$rule => ($promise, $text),)* }
            }
        }
    };
}

rules! {
    Numbered: "1", "each stream counts from 1, and a refused message uses no number";
    Genuine: "1", "a message is what that epoch published under that number and topic";
    InOrder: "1", "no number is delivered or noticed twice, or after a later one";
    Wanted: "1", "messages and notices are of subscribed topics only";
    NoSilentGap: "2", "what is owed is delivered or named before its stream or epoch moves on";
    ExactNotice: "2", "a notice names only what was published, and its cause is true";
    NoHistory: "2", "nothing is delivered or noticed from before a subscription and its rewind";
    SilenceTold: "2", "a publisher that cannot be heard is Silent within 500 ms";
    SilenceTrue: "2", "Silent is said only of one in trouble, and Back follows";
    FullWindow: "3", "nothing expires before the window is over, nor does a close cut it short";
    Repaired: "3", "a message is delivered if its publisher could be reached for long enough";
    NoStall: "3", "a gap holds its stream for little more than the window";
    RefusedOnlyWhenFull: "3", "publish fails only near the cap on memory";
    NeverWaits: "4", "publish returns at once, and close after its linger";
    Undisturbed: "4", "a desk and a feed with no fault of their own stay current";
    Spared: "4", "behind a narrow link, a desk with no fault loses nothing";
    CaughtUp: "4", "behind it, all are current within twice backlog / spare capacity, and 1 s";
    Prompt: "4", "a desk with no fault has a p99.9 within the queue and 50 ms, or 250 below 1.5x";
    Bounded: "4", "no window is held open, and a desk holds no more than it may";
    Survives: "4", "no process fails or hangs";
    Announced: "5", "every life is a new epoch, announced once and before its messages";
    Unmixed: "5", "nothing of an epoch follows its successor or its close";
    Ended: "5", "a crash ends in open notices, and a close in Closed";
    Twins: "5", "NameConflict and has_twin tell of two live epochs of one name, and of no others";
    NeverYounger: "live", "a message is never older than its age says";
    LittleOlder: "live", "nor younger by more than 50 ms and the network's delay";
    BehindTold: "live", "a topic that lacks something 250 ms old, or cannot know, is Behind";
    WarnedFirst: "live", "no poll hands over a message 250 ms old on a topic that is not Behind";
    BehindTrue: "live", "Behind is said only in trouble, even of a quiet topic, and Current follows";
    AnswerTrue: "live", "freshness never understates a topic's lag";
    DeafTold: "live", "a desk that hears nobody for 500 ms, or only another key, is told so";
    DeafTrue: "live", "Deaf and its cause are true, and Hearing follows";
    Alternating: "live", "Behind and Current alternate, and so do Deaf and Hearing";
    DetourTold: "copies", "Unicast is told within 1 s of multicast's end, and Multicast when it is back";
    MapTrue: "state", "a map in step is exactly one that its publisher had when complete, and never an earlier one";
    EveryChange: "state", "from InStep on, every change is told once and in order, or else OutOfDate is";
    StaleTold: "state", "no poll leaves a map in step and fresh that lags by over 275 ms";
    LookupTrue: "state", "what a lookup calls live is a map that its publisher had in the last 275 ms";
    SyncedTrue: "state", "Synced covers those expected, and all their topics are in step";
    Heals: "state", "a map is live again within half a window of clear time";
    Private: "key", "nothing passes to or from a stranger, and a key hides every message";
}

/// What the records showed.
#[derive(Default)]
pub struct Verdict {
    scene: Scene,
    /// One for each rule.
    tallies: Vec<Tally>,
    /// Sums that show what the run really put the bus through.
    exercised: BTreeMap<&'static str, u64>,
    /// The nearest that the bus came to each limit on time.
    longest: BTreeMap<&'static str, Micros>,
    /// Of the time that pairs shared outside their faults, how much was not excused by starvation.
    counted: Micros,
    shared: Micros,
    /// The worst desk's.
    figures: BTreeMap<&'static str, Figure>,
    totals: BTreeMap<&'static str, u64>,
    /// What a rule needed in order to decide, and did not get.
    doubts: BTreeSet<&'static str>,
}

/// A length of time that was measured.
#[derive(Clone, Copy)]
pub(super) struct Figure {
    /// Less starvation. This is what is judged.
    pub clear: Micros,
    pub by_the_clock: Micros,
    pub limit: Micros,
}

#[derive(Default)]
struct Tally {
    checked: u64,
    broken: u64,
    examples: Vec<String>,
}

impl Verdict {
    /// The rules that were broken at least once.
    pub fn broken(&self) -> Vec<Rule> {
        Rule::ALL.iter().copied().filter(|&rule| self.tallies[rule as usize].broken > 0).collect()
    }

    /// The rules that were never put to the test, and the parts of the bus that never ran.
    pub fn untested(&self) -> Vec<String> {
        let rules = Rule::ALL.iter().filter(|&&rule| self.tallies[rule as usize].checked == 0);
        let rules = rules.filter(|rule| match self.scene {
            Scene::Narrow => PROVOKED_BY_NARROW.contains(rule),
            Scene::Slow => PROVOKED_BY_SLOW.contains(rule),
            Scene::State => ONLY_OF_STATE.contains(rule),
            _ if ONLY_OF_STATE.contains(rule) => false,
            _ if **rule == Rule::DetourTold => self.scene == Scene::Unicast,
            _ if ONLY_BEHIND_A_BOTTLENECK.contains(rule) || PROVOKED_BY_SLOW.contains(rule) => false,
            Scene::Medley => true,
            _ => !NOT_PROVOKED_BY_CROWD.contains(rule),
        });
        let was_starved = self.starved_percent() > MOST_STARVED_PERCENT;
        let parts = self.exercised.iter().filter(|(_, count)| **count == 0).map(|(name, _)| name);
        let parts = parts.chain(was_starved.then_some(&"a machine idle enough to judge speed by"));
        rules.map(|rule| format!("{rule:?}")).chain(parts.chain(&self.doubts).map(|name| name.to_string())).collect()
    }

    fn starved_percent(&self) -> Micros {
        100 - 100 * self.counted / self.shared.max(1)
    }

    pub(super) fn new(scene: Scene) -> Self {
        Self { scene, tallies: Rule::ALL.iter().map(|_| Tally::default()).collect(), ..Self::default() }
    }

    pub(super) fn check(&mut self, rule: Rule, is_kept: bool, breach: impl FnOnce() -> String) -> bool {
        let tally = &mut self.tallies[rule as usize];
        tally.checked += 1;
        if !is_kept {
            tally.broken += 1;
            // Breaches come in runs, so later examples say more than the next few would.
            if tally.examples.len() < EXAMPLES_KEPT && tally.broken == 10u64.pow(tally.examples.len() as u32) {
                tally.examples.push(breach());
            }
        }
        is_kept
    }

    pub(super) fn count(&mut self, what: &'static str, count: u64) {
        *self.exercised.entry(what).or_default() += count;
    }

    pub(super) fn add_up(&mut self, what: &'static str, count: u64) {
        *self.totals.entry(what).or_default() += count;
    }

    pub(super) fn compare(&mut self, what: &'static str, figure: Figure) {
        let worst = self.figures.entry(what).or_insert(figure);
        worst.clear = worst.clear.max(figure.clear);
        worst.by_the_clock = worst.by_the_clock.max(figure.by_the_clock);
    }

    pub(super) fn doubt(&mut self, what: &'static str) {
        self.doubts.insert(what);
    }

    pub(super) fn weigh_starvation(&mut self, counted: Micros, shared: Micros) {
        self.counted += counted;
        self.shared += shared;
    }

    pub(super) fn measure(&mut self, what: &'static str, length: Micros) {
        let longest = self.longest.entry(what).or_default();
        *longest = length.max(*longest);
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "promise    checks  broken  rule")?;
        for (rule, tally) in Rule::ALL.iter().zip(&self.tallies).filter(|(_, tally)| tally.checked > 0) {
            let (promise, text) = rule.describe();
            writeln!(f, "{promise:<7} {:>9} {:>7}  {rule:?}: {text}", tally.checked, tally.broken)?;
            tally.examples.iter().try_for_each(|example| writeln!(f, "{:27}! {example}", ""))?;
        }
        let exercised: Vec<_> = self.exercised.iter().map(|(what, count)| format!("{what} {count}")).collect();
        let longest: Vec<_> = self.longest.iter().map(|(what, length)| format!("{what} {} ms", length / MS)).collect();
        writeln!(f, "Exercised: {}", exercised.join(", "))?;
        writeln!(f, "The machine starved a desk or its feed for {}% of the time", self.starved_percent())?;
        writeln!(f, "Longest, less faults and starvation: {}", longest.join(", "))?;
        for (what, Figure { clear, by_the_clock, limit }) in &self.figures {
            let [clear, by_the_clock, limit] = [*clear, *by_the_clock, *limit].map(seconds);
            writeln!(f, "{what}: {clear} (limit {limit}; {by_the_clock} with nothing excused)")?;
        }
        self.totals.iter().try_for_each(|(what, total)| writeln!(f, "{what}: {total}"))
    }
}

/// A time, for people.
pub(super) fn seconds(time: Micros) -> String {
    format!("{:.3} s", time as f64 / 1e6)
}
