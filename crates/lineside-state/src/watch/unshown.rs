//! Counts the losses that leave no stream out of date: whole topics, and whole lives, that came and went unshown.
//!
//! No snapshot makes up for those. A watch follows only the youngest life of a name, and only the topics that still exist.

use lineside_proto::{Cause, Instant, Loss, Source, Subscriber, member};

use super::parts::{MOST_UNNAMED, Watches};
use super::roster::is_running;

impl Watches {
    /// For a notice of `>`, or of a topic that no stream takes from a plain publisher.
    pub(super) fn count_loss_of_unshown(&mut self, now: Instant, subscriber: &Subscriber, loss: &Loss<'_>) {
        let (Source { publisher, epoch }, is_named) = (loss.source, loss.stream != Loss::UNNAMED);
        let (feed, life) =
            (self.feeds.get(publisher), subscriber.state_sources().find(|it| it.source().epoch == epoch));
        let is_counted_elsewhere = match feed.filter(|_| life.is_none()) {
            // Members also send their topics of messages.
            Some(feed) if is_named => {
                loss.last.is_none() || feed.topics.get(loss.stream).is_none_or(|it| it.slot.is_some())
            }
            Some(_) => false,
            None => member::feed_of(publisher).is_some(),
        };
        if is_counted_elsewhere || matches!(loss.cause, Cause::TooOld | Cause::Unsubscribed | Cause::Refused) {
            return;
        }
        let closed_by = life.and_then(|it| it.closed_by(now));
        let mut owed =
            self.watches.iter().filter(|it| it.1.was_ever_complete && closed_by.is_none_or(|at| it.1.began_at <= at));
        self.losses += u64::from(owed.any(|(&id, watch)| match is_named {
            true => self.patterns.selecting(publisher, loss.stream).any(|it| it == id),
            false => watch.suppliers.contains(publisher) || (feed.is_some() && self.patterns.admits(id, publisher)),
        }));
    }

    /// A change that was published at this time has come for a topic that has no state of this life.
    pub(super) fn note_passed_over(&mut self, life: Source<'_>, topic: &str, published_at: Instant) {
        if self.passed_lives.contains(&life.epoch) || self.feeds.contains_key(life.publisher) {
            return;
        }
        let mut watches = self.patterns.selecting(life.publisher, topic).map(|id| &self.watches[&id]);
        if watches.any(|it| it.was_ever_complete && it.began_at <= published_at)
            && self.passed_lives.len() < MOST_UNNAMED
        {
            self.passed_lives.insert(life.epoch);
        }
    }

    pub(super) fn review_passed_lives(&mut self, subscriber: &Subscriber) {
        self.passed_lives.retain(|&epoch| {
            let is_shown = self.table.has_keys_from(epoch);
            let life = subscriber.state_sources().find(|it| it.source().epoch == epoch);
            let may_be_shown = life.is_some_and(|it| {
                is_running(it) || it.is_waiting() || self.roster.epoch_of(it.source().publisher) == Some(epoch)
            });
            self.losses += u64::from(!is_shown && !may_be_shown);
            !is_shown && may_be_shown
        });
    }
}
