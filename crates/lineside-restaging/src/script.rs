//! What a replay must know ahead of the line that it has reached.

use std::collections::{BTreeMap, HashMap};

use lineside::{Epoch, Source};
use lineside_proto::topic;
use lineside_recording::recording::Cue;
use lineside_recording::state_output::StateLine;

use super::feeds::RecordedFeeds;
use super::step::{Ending, Kind, PartId};

#[derive(Default)]
pub struct Script {
    pub feeds: RecordedFeeds,
    pub parts: Vec<Part>,
    pub ids: HashMap<String, HashMap<Epoch, PartId>>,
    /// What to do before each line, and after it.
    pub before: BTreeMap<u64, Vec<(PartId, Direction)>>,
    pub after: BTreeMap<u64, Vec<(PartId, Direction)>>,
    /// The lines at which the recorder began or ceased to lack some state, each with a topic that stands for that.
    pub lacking: BTreeMap<u64, Vec<(String, bool)>>,
    /// The lines from which a publisher that it had not met may have kept any state, or no longer.
    pub unknown_state: BTreeMap<u64, bool>,
}

#[derive(Default)]
pub struct Part {
    pub name: String,
    /// Its place among the lives of its name: the line at which the recorder met it.
    pub rank: u64,
    /// Lives of its name with a higher rank than this began only when it had ended.
    pub outlasts_rank: Option<u64>,
    /// It had begun before the recorder did.
    pub was_running: bool,
    pub end: Option<Cue>,
    pub closes: bool,
    /// For each topic of state, how many changes the recorder's first picture was the sum of.
    pub first_sums: HashMap<String, u64>,
}

pub enum Direction {
    Begin,
    /// Later lines show that it had this topic by now.
    Declare {
        topic: String,
        kind: Kind,
    },
    /// A change that was recorded after the picture that includes it.
    Early(StateLine),
    Complete,
    End(Ending),
}

impl Script {
    pub fn part_of(&self, source: Source<'_>) -> Option<PartId> {
        self.ids.get(source.publisher)?.get(&source.epoch).copied()
    }
}

/// Makes up a topic that a pattern selects, if it has a wildcard.
pub fn unrecorded_topic(pattern: &str, number: u64) -> Option<String> {
    Some(pattern.replace(['*', '>'], &format!("unrecorded-{number}"))).filter(|topic| topic != pattern)
}

/// Makes up topics such that any pattern with a wildcard selects one, if it selects this topic.
pub fn unrecorded_siblings(topic: &str, number: u64) -> impl Iterator<Item = String> {
    (0..topic.split('.').count()).filter_map(move |place| {
        let tokens = topic.split('.').enumerate().map(|(at, token)| if at == place { "*" } else { token });
        unrecorded_topic(&Vec::from_iter(tokens).join("."), number).filter(|it| topic::check_topic(it).is_ok())
    })
}
