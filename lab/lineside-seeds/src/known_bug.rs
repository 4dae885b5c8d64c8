//! Expected failures that accept one known bug, and nothing else.

use std::cell::Cell;
use std::fmt::{Debug, Write};
use std::process::Command;
use std::sync::atomic::{AtomicU64, Ordering};

use crate::{Failure, OTHER_DRAW, failures};

/// Starts the line that says how often a bug showed. `compare-draws` looks for it too.
const SHOWS: &str = "the known bug shows";

thread_local! {
    /// What the case on this thread has lost so far.
    static LOST: Cell<u64> = const { Cell::new(0) };
}

/// Counts lost messages towards [`KnownBug::loses_at_most`]. Call it on the case's own thread, before asserting the rule.
pub fn count_lost(messages: u64) {
    LOST.set(LOST.get() + messages);
}

/// An open bug that a test is expected to show.
///
/// A *rule* is an assertion of the test, named by the start of its message. The test runs on every case, and fails if:
///
/// - any case panics with another message;
/// - more cases break a rule than its ceiling allows;
/// - the cases lose more messages than [`Self::loses_at_most`] allows;
/// - no case breaks a rule, because the bug is then fixed and the test should become an ordinary one.
///
/// A case ends at its first panic, so assert the known rule last.
///
/// ```
/// # use lineside_seeds::KnownBug;
/// KnownBug::new("Every tenth message is dropped").breaks("a message was lost", 2).in_cases(0..20, |number| {
///     assert!(number < 100, "a number is out of range");
///     assert!(number % 10 != 0, "a message was lost: {number}");
/// });
/// ```
#[must_use = "it checks nothing until it is given a test"]
pub struct KnownBug {
    description: &'static str,
    ceilings: Vec<(&'static str, usize)>,
    most_lost: Option<u64>,
}

impl KnownBug {
    /// `description` says what goes wrong, and when.
    pub fn new(description: &'static str) -> Self {
        Self { description, ceilings: Vec::new(), most_lost: None }
    }

    /// Allows up to `ceiling` cases to panic with a message that starts with `rule`. A ceiling may only ever be lowered.
    pub fn breaks(mut self, rule: &'static str, ceiling: usize) -> Self {
        assert!(!rule.is_empty(), "an empty rule would accept every panic");
        self.ceilings.push((rule, ceiling));
        self
    }

    /// Allows all the cases together to lose this many messages, which they report with [`count_lost`]. A test that shows
    /// the bug and counts none fails. This ceiling too may only ever be lowered.
    pub fn loses_at_most(self, messages: u64) -> Self {
        Self { most_lost: Some(messages), ..self }
    }

    /// Runs a scenario that shows the bug every time.
    #[track_caller]
    pub fn in_script(self, test: impl Fn() + Sync) {
        self.in_cases([()], |()| test());
    }

    /// Runs each variant of a scenario whose outcome does not depend on chance.
    #[track_caller]
    pub fn in_cases<T: Copy + Debug + Send>(self, cases: impl IntoIterator<Item = T>, test: impl Fn(T) + Sync) {
        let shows = self.shows_in(Vec::from_iter(cases), test);
        assert!(shows || OTHER_DRAW.is_some(), "{}", self.is_fixed());
    }

    /// Runs a random scenario on each seed. If none shows the bug, that may be luck, so the whole test is then run on
    /// other draws. The bug counts as fixed only if those do not show it either.
    #[track_caller]
    pub fn in_seeds<T: Copy + Debug + Send>(self, seeds: impl IntoIterator<Item = T>, test: impl Fn(T) + Sync) {
        let seeds = Vec::from_iter(seeds);
        let other_draws = (240 / seeds.len().max(1)).clamp(3, 24);
        let shows = self.shows_in(seeds, test);
        assert!(shows || OTHER_DRAW.is_some() || (1..=other_draws).any(shows_in_draw), "{}", self.is_fixed());
    }

    /// As [`Self::in_seeds`], for a random scenario that has one seed of its own.
    #[track_caller]
    pub fn in_one_seed(self, test: impl Fn() + Sync) {
        self.in_seeds([()], |()| test());
    }

    #[track_caller]
    fn shows_in<T: Copy + Debug + Send>(&self, cases: Vec<T>, test: impl Fn(T) + Sync) -> bool {
        let count = cases.len();
        let lost = AtomicU64::new(0);
        let mut others = failures(cases, |case| {
            let _collector = LossCollector(&lost);
            test(case);
        });
        let (shows, mut complaints) = (!others.is_empty(), String::new());
        for &(rule, ceiling) in &self.ceilings {
            let broken = Vec::from_iter(others.extract_if(.., |it| it.message.starts_with(rule)).map(|it| it.case));
            let tally = format!("{rule:?} in {} of {count} cases (ceiling {ceiling})", broken.len());
            if !broken.is_empty() {
                eprintln!("{SHOWS}: {tally}");
            }
            if broken.len() > ceiling {
                writeln!(complaints, "the bug has grown: {tally}: {}", broken.join(", ")).unwrap();
            }
        }
        let lost = lost.into_inner();
        if lost > 0 {
            eprintln!("the cases lost {lost} messages");
        }
        match self.most_lost {
            Some(ceiling) if lost > ceiling => {
                writeln!(complaints, "the bug has grown: {lost} messages were lost (ceiling {ceiling})").unwrap();
            }
            Some(_) if shows && lost == 0 => complaints += "the test has a ceiling on losses, but counted none\n",
            _ => {}
        }
        for line in others.iter().map(Failure::line) {
            writeln!(complaints, "another rule is broken in case {line}").unwrap();
        }
        assert!(complaints.is_empty(), "{complaints}The known bug is: {}", self.description);
        shows
    }

    fn is_fixed(&self) -> String {
        format!("the bug is fixed, so make this an ordinary test and update the known issues: {}", self.description)
    }
}

/// Adds a case's losses to a total when the case ends, even if it ends in a panic.
struct LossCollector<'a>(&'a AtomicU64);

impl Drop for LossCollector<'_> {
    fn drop(&mut self) {
        self.0.fetch_add(LOST.take(), Ordering::Relaxed);
    }
}

/// Runs the current test again in a new process, since `SIM_DRAW` applies to a whole process.
fn shows_in_draw(draw: usize) -> bool {
    let (program, thread) = (std::env::current_exe().unwrap(), std::thread::current());
    let test = thread.name().expect("a test's thread is named after the test");
    let output = Command::new(program)
        .args(["--exact", test, "--nocapture"])
        .env("SIM_DRAW", draw.to_string())
        .output()
        .unwrap();
    let stderr = String::from_utf8_lossy(&output.stderr);
    assert!(output.status.success(), "the test fails with SIM_DRAW={draw}:\n{stderr}");
    stderr.contains(SHOWS)
}
