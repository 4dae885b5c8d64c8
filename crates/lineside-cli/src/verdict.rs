//! Tells an operator why a replay may be incomplete.

use lineside_recording::evidence::{Cause, Doubt, Flaw};
use lineside_recording::excerpt::Excerpt;
use lineside_recording::state_output::harmless;

use crate::stopping::STOPPED_BEHIND;

/// So many of a doubt's topics are named.
const MOST_TOPICS: usize = 5;

/// What to say after "the recording", unless the replay has shown it already.
pub fn describe(flaw: &Flaw, excerpt: &Excerpt) -> Option<String> {
    Some(match flaw {
        Flaw::Shown => return None,
        Flaw::Doubt(doubt) => describe_doubt(doubt, excerpt),
        Flaw::BeginsBehind => "was BEHIND at --from, so the replay has messages from before that".into(),
        Flaw::SkippedChanges => "shows that the desk MISSED some changes of state, and got only their sum".into(),
        Flaw::StoppedBehind => STOPPED_BEHIND.into(),
        Flaw::CutOff => {
            "was made on a host that was CUT OFF for a time, or from some publishers, so messages may be missing".into()
        }
        Flaw::CutShort => "was CUT SHORT, or its writer has hung, so the last messages may be missing".into(),
        Flaw::LostEnd => "LACKS the last segments of that run, which may have told of messages that are missing".into(),
        Flaw::Partial => "LACKS notices or updates from an earlier hole, so more may have stood on the screen".into(),
        Flaw::Unrecorded(pattern) => format!("has ONLY SOME of the topics of `{pattern}`"),
        Flaw::AmbiguousTime => {
            "was made while the clock was stepped, so that time is AMBIGUOUS and the replay may be of \
            another; lengths of time such as --from 5min are not affected"
                .into()
        }
    })
}

fn describe_doubt(doubt: &Doubt, excerpt: &Excerpt) -> String {
    let what = match doubt.cause {
        Cause::Behind | Cause::Unnamed => "was BEHIND",
        Cause::Stale => "had STALE state",
        Cause::Incomplete => "had INCOMPLETE state",
        Cause::Deaf => "heard NO PUBLISHER",
        Cause::Paused => "was PAUSED",
        Cause::UnansweredPeer => "had NO ANSWER from one of its peers",
        Cause::Lost => "may have MISSED a publisher",
        Cause::Unheard => "had LOST a publisher that may have been only cut off",
        Cause::OtherKey => "heard publishers under ANOTHER KEY",
        Cause::CutOff => "was CUT OFF while it heard no publisher",
    };
    let until = if doubt.until == u64::MAX { "on".to_owned() } else { format!("until {}", excerpt.show(doubt.until)) };
    let name = |it: &String| if it == ">" { "any topic".to_owned() } else { harmless(it.as_bytes()) };
    let topics = Vec::from_iter(doubt.topics.iter().take(MOST_TOPICS).map(name)).join(", ");
    let more = if doubt.topics.len() > MOST_TOPICS { " and more" } else { "" };
    let effect = if doubt.is_loss { "missing" } else { "missing or lie later" };
    let from = excerpt.show(doubt.from);
    format!("{what} from {from} {until}, so messages of {topics}{more} may be {effect}")
}
