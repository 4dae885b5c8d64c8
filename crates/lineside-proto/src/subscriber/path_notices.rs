//! Tells the application which of its paths to publishers are down, where both are on two LANs.

use std::collections::BTreeMap;

use compact_str::CompactString;

use super::freshness::{Notice, Notices};
use super::remote_epoch::RemoteEpoch;
use crate::PathFault;
use crate::lans::Lans;

/// While so many notices wait, no more of these are added. The application is told how things stand once it reads on.
const MAX_WAITING: usize = 4096;
/// With so many paths down, those to publishers that have been forgotten are forgotten too.
const MAX_DOWN: usize = 4096;

/// What it has been told.
#[derive(Debug)]
pub struct PathNotices {
    interfaces: [CompactString; 2],
    /// By the publisher's name, so that its next life ends the warning.
    down: BTreeMap<(CompactString, usize), PathFault>,
}

impl PathNotices {
    /// For a subscriber whose interfaces have these names.
    pub fn new(interfaces: [&str; 2]) -> Self {
        Self { interfaces: interfaces.map(CompactString::from), down: BTreeMap::new() }
    }

    pub(super) fn update(&mut self, lans: &mut Lans, feeds: &[Option<RemoteEpoch>], notices: &mut Notices) {
        let feeds = || feeds.iter().flatten();
        if self.down.len() >= MAX_DOWN {
            self.down.retain(|(name, _), _| feeds().any(|feed| feed.source().publisher == name));
        }
        let followed = || feeds().filter(|it| it.is_announced() && !it.is_over());
        lans.follow(followed().map(|it| it.contact.address));
        for path in lans.paths() {
            if (path.fault.is_none() && (self.down.is_empty() || !path.is_judged)) || notices.len() >= MAX_WAITING {
                continue;
            }
            let there = followed().filter(|it| it.contact.address == path.peer);
            for source in there.map(RemoteEpoch::source) {
                let key = (source.publisher.into(), path.lan);
                let told = self.down.get(&key).copied();
                // Each end finds in its own time that a cut is over.
                let is_mending = (told, path.fault) == (Some(PathFault::Inbound), Some(PathFault::Outbound));
                if told == path.fault || is_mending {
                    continue;
                }
                let (publisher, interface) = (key.0.clone(), self.interfaces[path.lan].clone());
                notices.push_back(Notice::Path { publisher, epoch: source.epoch, interface, fault: path.fault });
                match path.fault {
                    Some(fault) => self.down.insert(key, fault),
                    None => self.down.remove(&key),
                };
            }
        }
    }
}
