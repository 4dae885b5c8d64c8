//! What the application has yet to be told about freshness, or a life that it never met. It waits behind no message.

use std::collections::VecDeque;
use std::time::Duration;

use compact_str::CompactString;

use crate::{Behind, Current, Deafness, Epoch, Event, Loss, Offence, Path, PathFault, Source};

pub type Notices = VecDeque<Notice>;

#[derive(Debug, Clone)]
pub enum Notice {
    Behind {
        topic: CompactString,
        lag: Duration,
    },
    Current {
        topic: CompactString,
        /// It ends a warning from before the topic was dropped, which the application may have cleared by itself.
        was_dropped: bool,
    },
    Deaf(Deafness),
    Hearing,
    Blackout(Duration),
    OtherFormat {
        publisher: CompactString,
        epoch: Epoch,
    },
    Path {
        publisher: CompactString,
        epoch: Epoch,
        interface: CompactString,
        fault: Option<PathFault>,
    },
    Refused {
        epoch: Epoch,
        /// Of the publisher, its host and the topic.
        names: Box<[CompactString; 3]>,
    },
    Missed {
        publisher: CompactString,
        epoch: Epoch,
    },
}

impl Notice {
    pub fn topic(&self) -> Option<&str> {
        match self {
            Self::Behind { topic, .. } | Self::Current { topic, .. } => Some(topic),
            Self::Deaf(_)
            | Self::Hearing
            | Self::Blackout(_)
            | Self::Missed { .. }
            | Self::Refused { .. }
            | Self::OtherFormat { .. }
            | Self::Path { .. } => None,
        }
    }

    pub fn as_event(&self) -> Event<'_> {
        match self {
            Self::Behind { topic, lag } => Event::Behind(Behind::new(topic, *lag)),
            Self::Current { topic, .. } => Event::Current(Current::new(topic)),
            Self::Deaf(why) => Event::Deaf(*why),
            Self::Hearing => Event::Hearing,
            Self::Blackout(length) => Event::Blackout(*length),
            Self::OtherFormat { publisher, epoch } => Event::OtherFormat(Source { publisher, epoch: *epoch }),
            Self::Path { publisher, epoch, interface, fault } => {
                let path = Path { source: Source { publisher, epoch: *epoch }, interface };
                fault.map_or(Event::PathUp(path), |fault| Event::PathDown(path, fault))
            }
            Self::Refused { epoch, names } => {
                let [publisher, host, topic] = &**names;
                Event::Refused(Offence::new(Source { publisher, epoch: *epoch }, host, topic))
            }
            Self::Missed { publisher, epoch } => Event::Loss(Loss::of_unnamed(Source { publisher, epoch: *epoch })),
        }
    }
}
