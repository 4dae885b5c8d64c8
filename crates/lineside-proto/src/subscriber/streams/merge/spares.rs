//! Tells the application when a feed has lost one of its members, and when that is back.

use std::collections::BTreeMap;
use std::time::Duration;

use compact_str::CompactString;

use super::member::Member;
use crate::Instant;
use crate::subscriber::streams::chunk::QueuedEvent;
use crate::subscriber::streams::inbox::Inbox;
use crate::time::ms;

/// When a desk's link blinks, members go and come back up to a heartbeat apart. That is no lost spare.
const MISSED_AFTER: Duration = ms(120);

/// A lost spare is back once it has been live and level for so long. Its first heartbeat may precede its backlog.
const BACK_AFTER: Duration = ms(100);

/// One that stays a little behind for so long is simply further from the source.
const SETTLED_AFTER: Duration = Duration::from_secs(3);

#[derive(Debug, Default)]
pub struct Spares {
    /// The members that are not live though another is: since when, and whether that has been told.
    missed: BTreeMap<CompactString, (Instant, bool)>,
}

impl Spares {
    /// `members` are those that can be missed, with their slots. Nobody is unless some topic of the feed `is_wanted`.
    pub fn review<'a>(
        &mut self,
        now: Instant,
        members: impl Iterator<Item = (usize, &'a Member)>,
        is_wanted: bool,
        inbox: &mut Inbox,
    ) {
        let mut by_name = BTreeMap::new();
        for member in members.filter(|it| it.1.vitals.has_answered) {
            let best = by_name.entry(&member.1.name).or_insert(member);
            *best = std::cmp::max_by_key(*best, member, |it| (it.1.vitals.is_live, it.1.vitals.born_by));
        }
        self.missed.retain(|name, (_, is_told)| *is_told || by_name.contains_key(name));
        let is_fed = is_wanted && by_name.values().any(|it| it.1.vitals.is_live);
        for (name, (slot, member)) in by_name {
            match self.missed.get_mut(name) {
                Some((_, true)) if is_spare(now, member) => {
                    self.missed.remove(name);
                    inbox.push(slot, QueuedEvent::SpareBack);
                }
                Some((_, true)) => {}
                _ if member.vitals.is_live || !is_fed => _ = self.missed.remove(name),
                Some((since, is_told)) if now - *since >= MISSED_AFTER => {
                    *is_told = true;
                    inbox.push(slot, QueuedEvent::SpareLost);
                }
                Some(_) => {}
                None => _ = self.missed.insert(name.clone(), (now, false)),
            }
        }
    }
}

/// Whether the others could fail now at no cost, or at none that a longer wait would cure.
fn is_spare(now: Instant, member: &Member) -> bool {
    now - member.trailed_at.max(member.skewed_at) >= BACK_AFTER || now - member.trailed_at >= SETTLED_AFTER
}
