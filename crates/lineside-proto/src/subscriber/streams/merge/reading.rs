//! Tells a merge what one member has said, and how far its streams have been read.
//!
//! From the record at which a stream is placed, each of its records is either given to the merge or reported as lost.
//! So the time up to which it has been read, which any stream keeps, turns into a range of the source by the member's pledges.

use std::time::Duration;

use lineside_merge::{Located, MemberId, NotTaken, Position, Record, Rights, SubscriptionId, TopicKey};

use super::feed::Feed;
use super::member::{Flow, Link, Member};
use super::voice::Output;
use crate::subscriber::freshness::PublisherClock;
use crate::subscriber::presence::Directory;
use crate::subscriber::streams::name_table::desk_time;
use crate::subscriber::streams::subscriptions::Subscriptions;
use crate::wire::{self, Placed, Placing, Prefix};
use crate::{Cause, Epoch, Instant, StreamId, TopicId, TopicKind};

/// A member that is younger than this is read from its first record. Its copies then show if it has begun its numbers again.
const READ_WHOLE_WITHIN: Duration = Duration::from_millis(500);

/// What a [`Reader`] needs to know of a member's streams.
pub trait MemberStreams {
    fn directory(&self) -> &Directory;

    /// Whether every wanted name is known that the first so many items of the catalog declare.
    fn has_names(&self, items: u32) -> bool;

    /// If a stream is being followed, an uptime before which all that was published has left it.
    fn read_until(&self, stream: StreamId) -> Option<Duration>;

    /// If nothing of a stream has been read, its first message, and whether it was declared after the desk met the epoch.
    fn untouched(&self, stream: StreamId) -> Option<(u64, bool)>;
}

/// One member and its feed, lent for one call.
pub struct Reader<'a> {
    pub member: &'a mut Member,
    pub feed: &'a mut Feed,
    pub(super) out: Output<'a>,
    pub(super) joins: &'a mut u64,
    pub(super) topic_ids: &'a mut u32,
}

impl Reader<'_> {
    /// Puts the member in the merge, if there is room.
    pub fn join(&mut self, epoch: Epoch, clock: PublisherClock) {
        let id = MemberId(*self.joins);
        if self.member.id.is_some() || self.feed.merge.join(id, self.member.run, self.member.rights).is_err() {
            return;
        }
        (self.member.id, self.member.clock, *self.joins) = (Some(id), clock, id.0 + 1);
        self.feed.note_join(id, epoch);
        // Those from before its answer show how far the source had got then.
        (0..self.member.pledges.len()).for_each(|index| self.pass_on(index));
    }

    pub fn leave(&mut self) {
        if let Some(id) = self.member.id {
            let (merge, mut teller) = self.feed.teller(&mut self.out);
            merge.leave(id, &mut teller);
            self.feed.note_leave(id, desk_time(self.out.now));
            self.member.part();
        }
    }

    /// Gives the merge the member's latest pledge.
    pub fn pass_on_pledge(&mut self) {
        self.pass_on(self.member.pledges.len().saturating_sub(1));
    }

    fn pass_on(&mut self, index: usize) {
        let Some((id, (pledge, _))) = self.member.id.zip(self.member.pledges.get(index)) else { return };
        let (now, sent_at) = (desk_time(self.out.now), self.member.time_of(self.out.now, pledge.uptime));
        let (merge, mut teller) = self.feed.teller(&mut self.out);
        merge.hear(now, id, sent_at.min(now), pledge, &mut teller);
    }

    /// What the member may publish has changed, so all its streams are declared and placed again.
    pub fn set_rights(&mut self, rights: Rights) {
        if self.member.id.is_some() && (self.member.rights, rights) == (Rights::WholeFeed, Rights::Partial) {
            self.feed.tainted_through = Some(self.feed.merge.announced(desk_time(self.out.now)));
        }
        self.member.rights = rights;
        self.member.id.into_iter().for_each(|id| self.feed.merge.set_rights(id, rights));
        self.member.remove_all_links();
    }

    /// Takes the next message of a stream.
    #[inline]
    pub fn message(&mut self, stream: StreamId, stamp: wire::Stamp, bytes: &[u8]) {
        let Some((id, Link { key, flow: flow @ (Flow::Steady | Flow::Adrift), .. })) = self.linked(stream) else {
            return;
        };
        let Some((Prefix { number, after, is_retirement }, payload)) = Prefix::split(bytes) else {
            self.out.counters.dropped_malformed += 1;
            return self.loss(stream);
        };
        let (now, published_at) = (desk_time(self.out.now), self.member.time_of(self.out.now, stamp.uptime()));
        let record = Record { after, number, payload: (!is_retirement).then_some(payload), published_at };
        self.feed.spares.race.note(&mut self.member.lap, Position::new(self.member.run, number), self.out.now);
        let (merge, mut teller) = self.feed.teller(&mut self.out);
        match merge.record(now, id, key, &record, &mut teller) {
            Ok(()) if flow == Flow::Steady => {}
            Ok(()) => self.member.set_flow(stream, Flow::Steady),
            Err(NotTaken::Full) => self.member.set_flow(stream, Flow::Blocked { after }),
            Err(NotTaken::NotFollowed) => _ = self.member.remove_link(stream),
            Err(NotTaken::Malformed) => self.loss(stream),
        }
    }

    /// A stream has given up some of its records.
    pub fn loss(&mut self, stream: StreamId) {
        if let Some((id, Link { key, flow: Flow::Steady, .. })) = self.linked(stream) {
            let (merge, mut teller) = self.feed.teller(&mut self.out);
            merge.note_loss(id, key, Position::END, &mut teller);
            self.member.set_flow(stream, Flow::Adrift);
        }
    }

    /// For a record that comes before its turn: the first message of its stream that the merge may lack, if that is
    /// after `next`. The stream must then pass over those between, which other members have supplied.
    pub fn first_needed(&mut self, stream: StreamId, next: u64, record: &wire::Record<'_>) -> Option<u64> {
        let (id, Link { key, .. }) = self.linked(stream)?;
        let (prefix, _) = Prefix::split(record.bytes).filter(|_| record.position.piece == 0)?;
        let cursor = self.feed.merge.position(key).filter(|it| it.run == self.member.run)?.number;
        // Numbers rise with each message, so no more than this many of those before it can be above the cursor.
        let first = record.position.seq.checked_sub(prefix.after.saturating_sub(cursor)).filter(|&it| it > next)?;
        let (merge, mut teller) = self.feed.teller(&mut self.out);
        merge.note_loss(id, key, cursor, &mut teller);
        Some(first)
    }

    /// The member has forgotten the last topic of a stream.
    pub fn forget(&mut self, stream: StreamId) {
        if let Some((id, link)) = self.member.id.zip(self.member.remove_link(stream)) {
            let (merge, mut teller) = self.feed.teller(&mut self.out);
            merge.forget(id, link.key, self.member.forgotten, &mut teller);
        }
    }

    /// A forgotten topic's names will go, so no link may stay with it, even if the merge has not taken the latest.
    pub fn relink(&mut self, stream: StreamId, forgotten: TopicId, latest: TopicId) {
        if let Some(link) = self.member.link_mut(stream).filter(|it| it.topic == forgotten) {
            link.topic = latest;
        }
    }

    /// The desk's list no longer lets the member publish a stream's topic.
    pub fn refuse(&mut self, stream: StreamId) {
        if let Some(link) = self.member.remove_link(stream) {
            self.feed.refused.push(link.key);
        }
    }

    /// The desk's list has let in a topic too late, since the member has forgotten it.
    pub fn tell_of_refused_and_forgotten(&mut self) {
        if self.feed.has_passed_refused {
            self.feed.teller(&mut self.out).1.tell_of_unnamed(Cause::Refused);
        }
    }

    /// Declares the names that the merge has not been given. Returns the streams that can begin without asking the
    /// member, each with the message that it must go on from.
    pub fn declare(&mut self, streams: &impl MemberStreams, subscriptions: &Subscriptions) -> Vec<(StreamId, u64)> {
        let (mut starts, names) = (Vec::new(), streams.directory());
        let Some(id) = self.member.id else { return starts };
        self.feed.tell_ended(std::mem::take(&mut self.member.owes_ended), &mut self.out);
        if self.feed.merge.needs_catalog(id) {
            self.feed.merge.restart_catalog(id);
            self.member.declared = 0;
        }
        let first = std::mem::replace(&mut self.member.declared, names.topic_count());
        let is_young = self.member.pledges.back().is_none_or(|it| it.0.uptime < READ_WHOLE_WITHIN);
        for topic in
            names.topics_from(first).filter(|&it| names.is_wanted(it) && names.kind(it) != TopicKind::Snapshots)
        {
            let Some(stream) = names.stream_of(topic) else { continue };
            let is_admitted = self.member.admitted.remove(&topic);
            let Some((key, is_new)) = self.link(id, (stream, topic), names, subscriptions) else { continue };
            if is_admitted || self.feed.voice.topic(key).refused_after.is_some() {
                self.feed.admit(id, key, &mut self.out);
            }
            let Some(above) = self.feed.merge.needs_placing(id, key) else { continue };
            // The answer that places the stream may also show that its first records are from before the subscription.
            let may_skip_asking = is_new && (is_young || self.feed.merge.questions(id).next().is_none());
            let untouched = streams.untouched(stream).filter(|_| may_skip_asking && self.member.forgotten <= above);
            let began_after = self.member.pledges.back().and_then(|it| it.0.spans.first()).map_or(0, |span| span.after);
            match untouched.filter(|&(_, is_newborn)| is_young || (is_newborn && first > 0) || above <= began_after) {
                Some((seq, _)) if self.feed.merge.place(id, key, above, self.member.forgotten) => {
                    starts.push((stream, seq))
                }
                _ => _ = self.member.unplaced.insert(stream),
            }
        }
        if let Some((pledge, _)) = self.member.pledges.iter().rfind(|it| streams.has_names(it.1)) {
            self.feed.merge.note_catalog(id, pledge, self.member.forgotten);
        }
        starts
    }

    /// Gives the merge the range of each stream, and finds those that must be placed again. Says whether all are steady.
    pub fn read(&mut self, streams: &impl MemberStreams) -> bool {
        let Some(id) = self.member.id else { return false };
        let (mut are_steady, mut range) = (true, (Duration::MAX, None));
        for stream in (0..self.member.stream_count()).map(StreamId) {
            let Some(Link { key, topic, flow }) = self.member.link(stream) else { continue };
            debug_assert!(streams.directory().has_name_for(topic), "a disagreement would be told by this number");
            let Some(cursor) = self.feed.merge.position(key) else {
                self.member.remove_link(stream);
                continue;
            };
            if let Some(by) = streams.directory().retired_at(topic).and_then(|at| self.member.through_after(at)) {
                self.feed.merge.note_retired(id, key, by);
            }
            match (flow, streams.read_until(stream)) {
                (Flow::Steady, Some(until)) => {
                    range = if range.0 == until { range } else { (until, self.member.through_at(until)) };
                    range.1.into_iter().for_each(|through| self.feed.merge.note_read(id, key, through));
                }
                (Flow::Blocked { after }, _)
                    if cursor < Position::new(self.member.run, after) && !self.feed.has_room() =>
                {
                    are_steady = false;
                }
                _ => {
                    let (merge, mut teller) = self.feed.teller(&mut self.out);
                    merge.place_again(id, key, &mut teller);
                    self.member.set_flow(stream, Flow::Steady);
                }
            }
            if self.feed.merge.needs_placing(id, key).is_some() {
                self.member.unplaced.insert(stream);
            }
        }
        are_steady && self.member.unplaced.is_empty() && !self.feed.merge.needs_catalog(id)
    }

    /// Takes the member's word on how far it had read when a subscription began.
    pub fn answer(&mut self, subscription: SubscriptionId, answer: Option<Located>) {
        let now = desk_time(self.out.now);
        let (merge, mut teller) = self.feed.teller(&mut self.out);
        self.member.id.into_iter().for_each(|id| merge.answer(now, id, subscription, answer, &mut teller));
    }

    /// The subscriptions since this time were turned into uptimes that may be too late.
    pub fn locate_again(&mut self, after: Instant) {
        self.member.id.into_iter().for_each(|id| self.feed.merge.locate_again(id, desk_time(after)));
        self.feed.review_by(self.out.now);
    }

    /// A whole snapshot has come, which shows the changes up to the first number and none after the second. Says whether
    /// the merge can use it.
    pub fn offer_snapshot(&mut self, stream: StreamId, (since, through): (u64, u64)) -> bool {
        self.feed.review_by(self.out.now);
        self.linked(stream).is_some_and(|(id, link)| self.feed.merge.offer_snapshot(id, link.key, since, through))
    }

    /// The watcher would rather have a snapshot than all that this member has read of a stream's topic.
    pub fn skip_backlog(&mut self, stream: StreamId) {
        if let Some((id, link)) = self.linked(stream) {
            self.feed.review_by(self.out.now);
            let (merge, mut teller) = self.feed.teller(&mut self.out);
            merge.skip_backlog(id, link.key, &mut teller);
        }
    }

    /// Takes the member's word on where to begin, and says whether the stream must go on from there.
    pub fn place(&mut self, stream: StreamId, placed: &Placed) -> bool {
        let Some((id, link)) = self.linked(stream) else { return false };
        let is_placed = self.feed.merge.place(id, link.key, placed.above, placed.floor);
        if is_placed {
            self.member.set_flow(stream, Flow::Steady);
            self.member.unplaced.remove(&stream);
        }
        is_placed
    }

    #[inline]
    fn linked(&self, stream: StreamId) -> Option<(MemberId, Link)> {
        self.member.id.zip(self.member.link(stream))
    }

    /// Declares a topic. If the merge wants it, returns its key, and whether its stream was linked to that only now.
    fn link(
        &mut self,
        id: MemberId,
        (stream, topic): (StreamId, TopicId),
        names: &Directory,
        subscriptions: &Subscriptions,
    ) -> Option<(TopicKey, bool)> {
        let name = (names.names(topic).0, names.kind(topic));
        let key = self.feed.declare(id, name, (self.topic_ids, subscriptions), &mut self.out)?;
        // The name has moved to another stream, so the member has forgotten its earlier topics.
        if let Some(&earlier) = self.member.streams.get(&key).filter(|&&it| it != stream) {
            self.forget(earlier);
            self.feed.declare(id, name, (self.topic_ids, subscriptions), &mut self.out)?;
        }
        Some((key, self.member.add_link(stream, key, topic)))
    }
}

impl Member {
    /// Whether the desk has read its catalog, as far as some heartbeat counted that.
    pub fn has_shown_names(&self, streams: &impl MemberStreams) -> bool {
        self.pledges.iter().any(|it| streams.has_names(it.1))
    }

    /// What it must be asked about its streams.
    pub fn placings<'a>(&'a self, feed: &'a Feed) -> impl Iterator<Item = Placing> + 'a {
        self.unplaced.iter().filter_map(move |&stream| {
            let Link { key, topic, .. } = self.link(stream)?;
            Some(Placing { topic: topic.0, above: feed.merge.needs_placing(self.id?, key)? })
        })
    }
}
