//! What a publisher keeps if it is a member of a feed.

use std::time::Duration;

use lineside_merge::{Kind, Ledger, TopicKey};

use crate::{TopicId, TopicKind, TopicMap};

#[derive(Debug)]
pub(super) struct Member {
    pub ledger: Ledger,
    /// Of each topic that has not been forgotten. Topics of one name have the same.
    pub keys: TopicMap<TopicKey>,
    /// Where each record is put together.
    pub record: Vec<u8>,
}

impl Member {
    pub fn declare(&mut self, topic: TopicId, name: &str, kind: TopicKind) {
        if self.keys.get(topic).is_none() {
            self.keys.push(topic, self.ledger.declare(name, ledgers(kind)));
        }
    }

    /// The name is given if this was its last topic.
    pub fn forget(&mut self, topic: TopicId, name: Option<(&str, TopicKind)>) {
        self.keys.remove(topic).into_iter().for_each(|key| self.ledger.forget_earlier(key));
        name.into_iter().for_each(|(name, kind)| self.ledger.forget(name, ledgers(kind)));
    }

    pub fn note_alive(&mut self, uptime: Duration, within: Duration) {
        self.ledger.alive(uptime, within);
        self.ledger.note_time(uptime);
    }

    pub fn note_source_gone(&mut self, uptime: Duration) {
        self.ledger.source_gone();
        self.ledger.note_time(uptime);
    }
}

fn ledgers(kind: TopicKind) -> Kind {
    if kind == TopicKind::Plain { Kind::Messages } else { Kind::State }
}
