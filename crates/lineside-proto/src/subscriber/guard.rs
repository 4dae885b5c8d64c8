//! The desk's list of who may publish what, the offenders that it has told of, and the topics that it has left unfed.

use std::collections::BTreeMap;
use std::net::Ipv4Addr;
use std::sync::Arc;
use std::time::Duration;

use compact_str::{CompactString, ToCompactString};

use super::freshness::{Notice, Notices};
use crate::{Epoch, Instant, Offence, Rights, Source};

/// Names may be forged. Beyond this the oldest is forgotten, and may be told of again.
const MAX_OFFENDERS: usize = 4096;

#[derive(Debug)]
struct Offender {
    number: u64,
    epoch: Epoch,
    host: CompactString,
    topic: CompactString,
}

#[derive(Debug, Default)]
pub(super) struct Guard {
    pub rights: Option<Arc<Rights>>,
    /// How many times an epoch has been held against it.
    pub verdicts: u64,
    /// By name and host, so that one that keeps restarting is no news.
    offenders: BTreeMap<(CompactString, Ipv4Addr), Offender>,
    /// The topics that were taken from an epoch, and when. They are behind, as a dead publisher's are.
    pub unfed: BTreeMap<CompactString, (Epoch, Instant)>,
    /// An epoch has come to be followed on more topics since those were last looked for.
    pub may_be_fed: bool,
}

impl Guard {
    /// Whether every publisher must prove its address, which only an answer from there does.
    pub fn needs_addresses(&self) -> bool {
        self.rights.as_ref().is_some_and(|it| it.has_addresses())
    }

    /// Tells the application, unless it knows. `told` counts the times.
    pub fn report(&mut self, source: Source<'_>, host: Ipv4Addr, topic: &str, told: &mut u64, notices: &mut Notices) {
        let key = (source.publisher.into(), host);
        if self.offenders.contains_key(&key) {
            return;
        }
        if self.offenders.len() == MAX_OFFENDERS {
            let oldest = self.offenders.values().map(|it| it.number).min();
            self.offenders.retain(|_, it| Some(it.number) != oldest);
        }
        let (epoch, host, topic) = (source.epoch, host.to_compact_string(), CompactString::from(topic));
        let names = Box::new([key.0.clone(), host.clone(), topic.clone()]);
        notices.push_back(Notice::Refused { epoch, names });
        self.offenders.insert(key, Offender { number: *told, epoch, host, topic });
        *told += 1;
    }

    /// The list has let it in, so its next offence is news.
    pub fn pardon(&mut self, publisher: &str, host: Ipv4Addr) {
        self.offenders.remove(&(publisher.into(), host));
    }

    pub fn offences_after(&self, count: u64) -> impl Iterator<Item = Offence<'_>> {
        let new = self.offenders.iter().filter(move |(_, it)| it.number >= count);
        new.map(|((publisher, _), it)| Offence::new(Source { publisher, epoch: it.epoch }, &it.host, &it.topic))
    }

    pub fn lags(&self, now: Instant, limit: Duration) -> impl Iterator<Item = (&str, Duration)> {
        self.unfed.iter().map(move |(topic, &(_, since))| (topic.as_str(), (now - since).max(limit)))
    }
}
