//! What a watch has yet to be told of the members of its feeds. An application need never ask, so there is one for each subject.

use compact_str::CompactString;
use indexmap::IndexMap;
use lineside_proto::Seq;

use super::update::{Update, WatchId};

/// Names may be forged.
const MOST_WAITING: usize = 4096;

#[derive(Debug, Clone)]
pub(super) enum Alarm {
    SpareLost,
    SpareBack,
    Disagreement { topic: CompactString, number: u64 },
}

impl Alarm {
    pub fn read<'a>(&'a self, watch: WatchId, member: &'a str) -> Update<'a> {
        match self {
            Self::SpareLost => Update::MemberLost { watch, member },
            Self::SpareBack => Update::MemberBack { watch, member },
            Self::Disagreement { topic, number } => Update::MemberDiffers { watch, member, topic, seq: Seq(*number) },
        }
    }
}

/// By watch, member and any topic.
#[derive(Debug, Default)]
pub(super) struct Alarms(IndexMap<(WatchId, CompactString, CompactString), Alarm>);

impl Alarms {
    pub fn raise(&mut self, watch: WatchId, member: &str, alarm: Alarm) {
        let topic =
            if let Alarm::Disagreement { topic, .. } = &alarm { topic.clone() } else { CompactString::default() };
        if self.0.len() < MOST_WAITING {
            self.0.insert((watch, member.into(), topic), alarm);
        }
    }

    pub fn take(&mut self) -> impl Iterator<Item = (WatchId, CompactString, Alarm)> {
        self.0.drain(..).map(|((watch, member, _), alarm)| (watch, member, alarm))
    }
}
