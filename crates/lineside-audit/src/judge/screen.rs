//! The warnings that stood on a desk's screen, and when: `Behind` for each topic, and `Deaf`.

use std::collections::{BTreeMap, BTreeSet};

use lineside::Loss;

use super::interest::Interest;
use super::spans::NEVER;
use super::verdict::{Rule, Verdict, seconds};
use crate::record::{Fact, Life, Line, Micros};

#[derive(Default)]
pub(super) struct Screen<'a> {
    /// From each `Behind` until its `Current`, or until the topic was dropped.
    pub behind: BTreeMap<&'a str, Vec<(Micros, Micros)>>,
    /// From each first `Deaf` until its `Hearing`.
    pub deaf: Vec<(Micros, Micros)>,
    /// Each time that the cause was said to be another key.
    pub other_key: Vec<Micros>,
    /// When each `Blackout` was told, and its length.
    pub blackouts: Vec<(Micros, Micros)>,
    /// The longest that the application worked on one message, and so could be told nothing.
    pub longest_work: Micros,
}

impl<'a> Screen<'a> {
    pub fn read(desk: &Life, lines: &[Line<'a>], interest: &mut Interest<'a>, verdict: &mut Verdict) -> Self {
        let (mut screen, mut warned) = (Self::default(), BTreeSet::new());
        for &Line { at, fact } in lines {
            let event = || format!("{} at {}: {fact:?}", desk.record, seconds(at));
            let is_deaf = screen.deaf.last().is_some_and(|&(_, until)| until == NEVER);
            match fact {
                Fact::Behind { topic } | Fact::Current { topic } => {
                    let dropped = match topic {
                        Loss::UNNAMED => Some(NEVER),
                        _ => interest.hold_at(topic, at).map(|hold| hold.dropped),
                    };
                    verdict.check(Rule::Wanted, dropped.is_some(), event);
                    let spans = screen.behind.entry(topic).or_default();
                    let standing = spans.last_mut().filter(|(_, until)| *until > at);
                    let is_warning = matches!(fact, Fact::Behind { .. });
                    // A topic that was dropped while behind has either when it is wanted again.
                    let was_warned = if is_warning { !warned.insert(topic) } else { warned.remove(topic) };
                    verdict.check(Rule::Alternating, if is_warning { standing.is_none() } else { was_warned }, event);
                    match standing {
                        Some((_, until)) if !is_warning => *until = at,
                        None if is_warning => spans.push((at, dropped.unwrap_or(at))),
                        _ => {}
                    }
                }
                Fact::Deaf { is_other_key } => {
                    // The cause may become known later.
                    verdict.check(Rule::Alternating, !is_deaf || is_other_key, event);
                    screen.deaf.extend((!is_deaf).then_some((at, NEVER)));
                    screen.other_key.extend(is_other_key.then_some(at));
                }
                Fact::Hearing => {
                    verdict.check(Rule::Alternating, is_deaf, event);
                    screen.deaf.last_mut().filter(|_| is_deaf).into_iter().for_each(|(_, until)| *until = at);
                }
                Fact::Blackout { length } => screen.blackouts.push((at, length)),
                Fact::Worked { since } => screen.longest_work = screen.longest_work.max(at - since),
                _ => {}
            }
        }
        screen
    }

    /// When the application had been warned of this topic, by its name or with all those whose names are missing.
    pub fn warnings_of(&self, topic: &str) -> impl Iterator<Item = (Micros, Micros)> {
        [topic, Loss::UNNAMED].into_iter().filter_map(|name| self.behind.get(name)).flatten().copied()
    }
}
