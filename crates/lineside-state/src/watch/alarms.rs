//! What a watch has yet to be told of members, paths and offenders. An application need never ask, so there is one for each subject.

use compact_str::CompactString;
use indexmap::IndexMap;
use lineside_proto::{PathFault, Seq};

use super::update::{Update, WatchId};

/// Names may be forged.
const MOST_WAITING: usize = 4096;

#[derive(Debug, Clone)]
pub(super) enum Alarm {
    SpareLost,
    SpareBack,
    Disagreement {
        topic: CompactString,
        number: u64,
    },
    Path {
        interface: CompactString,
        fault: Option<PathFault>,
    },
    /// With the host and the topic.
    Offence(Box<(CompactString, CompactString)>),
}

impl Alarm {
    pub fn read<'a>(&'a self, watch: WatchId, member: &'a str) -> Update<'a> {
        match self {
            Self::SpareLost => Update::MemberLost { watch, member },
            Self::SpareBack => Update::MemberBack { watch, member },
            Self::Disagreement { topic, number } => Update::MemberDiffers { watch, member, topic, seq: Seq(*number) },
            Self::Path { interface, fault: None } => Update::LanUp { watch, publisher: member, interface },
            Self::Path { interface, fault: Some(fault) } => {
                Update::LanDown { watch, publisher: member, interface, fault: *fault }
            }
            Self::Offence(it) => Update::Offender { watch, publisher: member, host: &it.0, topic: &it.1 },
        }
    }
}

#[derive(Debug, PartialEq, Eq, Hash)]
enum Subject {
    Spare,
    Topic(CompactString),
    Interface(CompactString),
    Host(CompactString),
}

/// By watch, publisher and subject.
#[derive(Debug, Default)]
pub(super) struct Alarms(IndexMap<(WatchId, CompactString, Subject), Alarm>);

impl Alarms {
    pub fn raise(&mut self, watch: WatchId, member: &str, alarm: Alarm) {
        let subject = match &alarm {
            Alarm::SpareLost | Alarm::SpareBack => Subject::Spare,
            Alarm::Disagreement { topic, .. } => Subject::Topic(topic.clone()),
            Alarm::Path { interface, .. } => Subject::Interface(interface.clone()),
            Alarm::Offence(it) => Subject::Host(it.0.clone()),
        };
        if self.0.len() < MOST_WAITING {
            self.0.insert((watch, member.into(), subject), alarm);
        }
    }

    pub fn take(&mut self) -> impl Iterator<Item = (WatchId, CompactString, Alarm)> {
        self.0.drain(..).map(|((watch, member, _), alarm)| (watch, member, alarm))
    }
}
