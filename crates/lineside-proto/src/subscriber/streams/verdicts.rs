//! What becomes of an epoch's streams when the list of who may publish what changes.
//!
//! A topic that was followed ends in an open notice, and one that is let in begins with a notice of all that it has passed over.

use super::sink::Subject;
use super::{Clocks, Interest, JoinPoint, QueuedEvent, Sink, Streams, Subscriptions};
use crate::{Cause, StreamId, TopicId};

impl Streams {
    /// Follows a new pass. Returns the topics that were being delivered, and no longer may be.
    pub fn judge_again(
        &mut self,
        is_delivering: bool,
        clocks: Clocks<'_>,
        subscriptions: &Subscriptions,
        sink: &mut Sink<'_>,
    ) -> Vec<TopicId> {
        let mut changed = self.directory.topics_matching(">");
        changed.retain(|&topic| self.refusals.contain(topic) == self.refusals.permit(self.directory.names(topic).0));
        let (admitted, refused): (Vec<_>, Vec<_>) =
            changed.into_iter().partition(|&topic| self.refusals.contain(topic));
        let (mut resuming, has_changed) = (Vec::new(), !admitted.is_empty() || !refused.is_empty());
        for topic in admitted {
            let first = self.refusals.topics.remove(&topic).filter(|_| is_delivering);
            if let Some(join) = subscriptions.join_point(self.directory.names(topic).0)
                && !self.is_of_no_use(topic, subscriptions)
            {
                self.limit_ages(topic, &[], clocks, subscriptions);
                resuming.extend(self.admit((topic, join), first, clocks, sink));
            }
        }
        for id in resuming {
            self.with_stream(id, sink, |stream, outlet| {
                stream.start_at(stream.next().seq, outlet);
                stream.settle_before(stream.unheard_of(), Cause::Refused, outlet);
            });
        }
        let taken = refused.into_iter().filter(|&topic| self.refuse(topic, is_delivering, sink)).collect();
        sink.reader(self.slot)
            .iter_mut()
            .filter(|_| has_changed)
            .for_each(|reader| reader.set_rights(reader.member.rights));
        taken
    }

    /// Tells of the topics that a new pass lets in too late, since their publisher has forgotten them.
    pub fn admit_forgotten(
        &mut self,
        is_delivering: bool,
        clocks: Clocks<'_>,
        subscriptions: &Subscriptions,
        sink: &mut Sink<'_>,
    ) {
        let refused = self.refusals.topics.keys().copied();
        let admitted = Vec::from_iter(refused.filter(|&it| self.refusals.permit(self.directory.names(it).0)));
        let is_any_wanted = admitted.iter().any(|&it| subscriptions.join_point(self.directory.names(it).0).is_some());
        if is_any_wanted && std::mem::take(&mut self.refusals.has_forgotten_more) && is_delivering {
            sink.counters.loss_notices += 1;
            sink.inbox.push(self.slot, QueuedEvent::LossOfUnnamed(Cause::Refused));
        }
        for topic in admitted {
            let Some((first, stamp)) = self.refusals.forgotten.remove(&topic) else { continue };
            let join = subscriptions.join_point(self.directory.names(topic).0);
            if is_delivering && join.is_some_and(|join| join.reaches_back_to(stamp.uptime(), clocks.contact)) {
                sink.outlet(&self.directory, self.slot).ended_while_refused(topic, first, stamp);
            }

            self.refusals.topics.remove(&topic);
            self.turnover.note_forgotten(topic);
        }
    }

    /// Nothing of the topic has been told from message `first` on. Returns its stream, if that is to resume at the present.
    fn admit(
        &mut self,
        (topic, join): (TopicId, JoinPoint),
        first: Option<u64>,
        clocks: Clocks<'_>,
        sink: &mut Sink<'_>,
    ) -> Option<StreamId> {
        let id = self.directory.stream_of(topic)?;
        let stream = &self.all()[id.index()];
        let (next, may_resume) = (stream.next().seq, stream.interest() == Interest::None && stream.unheard_of() > 1);
        self.take_up(topic, join, clocks);
        if let Some(member) = sink.merger.member_mut(self.slot) {
            member.note_admitted(topic);
            return None;
        }
        let first = first?.max(self.former_cursors.get(id.index()).copied().unwrap_or(1));
        // Its stream has run on for another topic's sake.
        if first < next {
            let range = (first, Some(next - 1));
            self.with_stream(id, sink, |stream, outlet| {
                outlet.loss(stream.subject(Some(topic)), range, Cause::Refused, 0)
            });
        }
        may_resume.then_some(id)
    }

    /// Says whether the application is told.
    fn refuse(&mut self, topic: TopicId, is_delivering: bool, sink: &mut Sink<'_>) -> bool {
        let Some(id) = self.directory.stream_of(topic) else { return false };
        let (next, is_wanted) = (self.all()[id.index()].next().seq, self.directory.is_wanted(topic));
        self.refusals.topics.insert(topic, next);
        if self.is_member {
            sink.reader(self.slot).iter_mut().for_each(|reader| reader.refuse(id));
        } else if is_wanted && is_delivering {
            let only = (self.directory.wanted_topics(id) > 1).then_some(topic);
            self.with_stream(id, sink, |stream, outlet| {
                outlet.loss(Subject { ends_next: Some(topic), ..stream.subject(only) }, (next, None), Cause::Refused, 0)
            });
        }
        if is_wanted {
            self.let_go(topic, sink.hold);
        }
        is_wanted && is_delivering
    }
}
