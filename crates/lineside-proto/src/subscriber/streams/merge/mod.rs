//! Makes one publisher of the members of a feed, between their streams and the inbox.
//!
//! Every `member` is always followed, and none is preferred. A `group` is one feed, and speaks with one `voice`. Each `name`
//! of it has a `track` for each member's topic. A name may be retired and used again, and `lives` says which `life` a track
//! is. A life puts its numbers in one `sequence`, and its `cover` says for which times one member stands in for another.
//! Changes to keyed state pass by, for a watcher to merge, which is told only their lives.

mod absentees;
mod cover;
mod dates;
mod group;
mod lag;
mod life;
mod lives;
mod member;
mod name;
mod scene;
mod sequence;
mod spares;
mod track;
mod voice;

use std::time::Duration;

use self::group::Group;
pub use self::member::Vitals;
use self::member::{Member, Members};
use self::name::Name;
use self::scene::History;
pub use self::sequence::Carrier;
use self::track::Track;
pub use self::track::{MemberLoss, Reading};
pub use self::voice::Output;
use self::voice::Voice;
use crate::member::{Placing, feed_of, split_number, tag};
use crate::rights::Pass;
use crate::subscriber::presence::Directory;
use crate::subscriber::streams::inbox::Inbox;
use crate::subscriber::streams::subscriptions::{Ended, JoinPoint, Subscriptions};
use crate::wire::{Pledge, Record};
use crate::{Cause, Instant, Source, TopicId, topic};

/// A review goes through every name, so with very many they are further apart, and leave time to read the socket.
const FEW_NAMES: usize = 1000;
const REST_PER_NAME: Duration = Duration::from_micros(15);
const LONGEST_REST: Duration = Duration::from_millis(100);

#[derive(Debug, Default)]
pub struct Merger {
    groups: Vec<Group>,
    groups_begun: u32,
    members: Members,
    subscribed_at: Instant,
    /// As in a [`History`].
    owed_from: Option<Instant>,
    ever_owed_from: Option<Instant>,
    reviewed_at: Instant,
}

impl Merger {
    #[inline]
    pub fn has(&self, slot: usize) -> bool {
        self.members.get(slot).is_some()
    }

    pub fn is_empty(&self) -> bool {
        self.groups.is_empty()
    }

    /// The epoch in this slot says, at this uptime, that it is a member.
    pub fn join(&mut self, now: Instant, (slot, source): (usize, Source<'_>), uptime: Duration, pledge: Pledge) {
        let Some(feed) = feed_of(source.publisher).filter(|_| !self.has(slot)) else { return };
        let group = self.groups.iter().position(|it| it.name == feed).unwrap_or_else(|| {
            let history =
                History { met_at: now, reviewed_at: now, subscribed_at: self.subscribed_at, ..History::default() };
            self.groups.push(Group::new(feed, history, Voice::new(self.groups_begun)));
            self.groups_begun = self.groups_begun.wrapping_add(1);
            self.groups.len() - 1
        });
        let Group { voice, slots, .. } = &mut self.groups[group];
        if std::mem::take(&mut voice.is_succeeded) && slots.iter().all(|&it| self.members[it].vitals.is_over) {
            voice.epoch = None;
        }
        slots.push(slot);
        self.members.insert(slot, Member::new(group, source, (now, uptime), pledge));
        self.members[slot].generation = self.groups[group].generation;
    }

    /// A plain publisher has replaced the members of this feed. The next to join begins a new epoch.
    pub fn note_changeover(&mut self, feed: &str) {
        self.groups.iter_mut().filter(|it| it.name == feed).for_each(|it| it.voice.is_succeeded = true);
    }

    /// Takes in the pledge of a member's heartbeat.
    pub fn hear(&mut self, now: Instant, slot: usize, uptime: Duration, pledge: Pledge) {
        self.members[slot].hear(now, uptime, pledge);
    }

    /// Frees a slot, unless something that it brought has yet to be told. Says whether it is free.
    pub fn release(&mut self, slot: usize) -> bool {
        let Some(index) = self.members.get(slot).map(|it| it.group) else { return true };
        if !self.groups[index].release(slot) {
            return false;
        }
        self.members.remove(slot);
        if self.groups[index].slots.is_empty() {
            self.groups.swap_remove(index);
            let moved = self.groups.get(index).into_iter().flat_map(|it| &it.slots);
            moved.for_each(|&slot| self.members[slot].group = index);
        }
        true
    }

    /// Whether a publisher of this name would belong to a feed that other members have kept up from this time until now.
    pub fn stands_in_for(&self, publisher: &str, since: Instant) -> bool {
        self.group(feed_of(publisher).unwrap_or_default()).is_some_and(|group| {
            let scene = group.scene(&self.members);
            // Any publisher's name may have a `/`.
            let is_member = scene.all().any(|(_, it)| it.name == publisher || it.missed() == Some(tag(publisher)));
            is_member
                && scene.is_kept_up_since(since)
                && scene.all().any(|(_, it)| it.name != publisher && it.vitals.is_live)
        })
    }

    /// Whether some feed has had a moment since this time at which none of its known members was level.
    pub fn has_break_since(&self, time: Instant) -> bool {
        self.groups.iter().any(|it| !it.names.is_empty() && !it.scene(&self.members).is_kept_up_since(time))
    }

    /// Takes in the next message of a member's plain stream.
    #[inline]
    pub fn message(
        &mut self,
        slot: usize,
        (record, payload): (&Record<'_>, &[u8]),
        names: &Directory,
        out: &mut Output<'_>,
    ) {
        let Some((number, payload)) = split_number(payload).filter(|it| it.0 > 0) else {
            return out.counters.dropped_malformed += 1;
        };
        let (group, carrier) = (&mut self.groups[self.members[slot].group], Carrier { slot, topic: record.topic });
        let (key, now) = (group.find(carrier, names, &mut self.members), group.history.reviewed_at);
        self.members[slot].brought_at = now;
        group.with_track((key, carrier), &self.members, out, |name, index, scene, teller| {
            name.take_message(
                index,
                (record, number, payload),
                names.max_ages.at(record.topic, record.stamp),
                scene,
                teller,
            );
        });
    }

    /// A change of a member's state is about to be put in the inbox, so a watcher will ask which life it is of.
    #[inline]
    pub fn note_change(&mut self, carrier: Carrier, names: &Directory, out: &mut Output<'_>) {
        if !self.members[carrier.slot].topics.contains_key(&carrier.topic) {
            self.update(carrier, names, out, |_, _, _| {});
        }
    }

    /// The first message of a member's plain stream, up to this one, whose number may not have had its turn.
    pub fn first_needed(&self, slot: usize, record: &Record<'_>) -> Option<u64> {
        let (name, carrier) =
            (self.name_of(Carrier { slot, topic: record.topic })?, Carrier { slot, topic: record.topic });
        let (number, _) = split_number(record.bytes).filter(|_| record.position.piece == 0)?;
        // A member's numbers rise with each message, so this one's bounds those of the messages before it.
        let life = &name.lives.present;
        name.track(carrier).filter(|it| life.has(it))?.reached?;
        Some(record.position.seq.saturating_sub(number.saturating_sub(life.sequence.next())))
    }

    /// Takes in a loss on a member's plain stream.
    pub fn loss(&mut self, carrier: Carrier, loss: MemberLoss, names: &Directory, out: &mut Output<'_>) {
        self.update(carrier, names, out, |track, now, member| track.note_loss(loss, now, member));
    }

    /// Takes in the end of a member's topic.
    pub fn retire(&mut self, carrier: Carrier, names: &Directory, out: &mut Output<'_>) {
        self.update(carrier, names, out, |track, _, _| {
            (track.is_end_owed, track.reading.has_ended, track.reading.lag) = (true, true, None);
        });
    }

    /// The member has forgotten the topic, and no later event may mention it.
    pub fn forget(&mut self, carrier: Carrier, out: &mut Output<'_>) {
        if let Some(key) = self.members[carrier.slot].topics.remove(&carrier.topic) {
            self.groups[self.members[carrier.slot].group].forget((key, carrier), &self.members, out);
        }
    }

    /// Until this time a member may have had topics that will never be known here. That is told unless others had them.
    pub fn doubt_list(&mut self, slot: usize, until: Instant, cause: Cause) {
        self.groups[self.members[slot].group].doubt_list(slot, &mut self.members[slot], until, cause);
    }

    /// A subscription is about to begin. `is_wanted` says whether a name is without it.
    pub fn note_subscription(
        &mut self,
        now: Instant,
        (pattern, join): (&str, JoinPoint),
        is_wanted: impl Fn(&str) -> bool,
    ) {
        self.look_again(now);
        let from = join.since - join.rewind;
        self.ever_owed_from = Some(from.min(self.ever_owed_from.unwrap_or(from)));
        for group in &mut self.groups {
            group.history.owed_from = group.history.owed_from.min(from);
            for (key, (name, _)) in group.names.iter_mut().filter(|it| topic::matches(pattern, &it.1.0.text)) {
                name.note_subscription(from, !is_wanted(&name.text), !join.rewind.is_zero());
                group.active.extend((!name.tracks.is_empty()).then_some(key));
            }
            group.note_rewind((pattern, from), &self.members);
        }
    }

    /// A subscription has ended. `is_kept` says whether another wants a name.
    pub fn unsubscribe(&mut self, ended: (&str, Ended), is_kept: impl Fn(&str) -> bool, out: &mut Output<'_>) {
        self.groups.iter_mut().for_each(|it| it.unsubscribe(ended, &is_kept, &self.members, out));
    }

    /// A member has a topic that an ended subscription may have been owed. That is told, unless the name was weighed at its end.
    pub fn name_for_ended(&mut self, carrier: Carrier, ended: Ended, names: &Directory, out: &mut Output<'_>) {
        let group = &mut self.groups[self.members[carrier.slot].group];
        let key = group.find(carrier, names, &mut self.members);
        group.with_track((key, carrier), &self.members, out, |name, _, _, teller| {
            if name.settled_ends < ended.count {
                name.settled_ends = ended.count;
                name.lives.present.tell_of_open_loss(carrier, Cause::Unsubscribed, teller);
            }
        });
    }

    /// Topics that were declared long ago may have come to be wanted.
    pub fn look_again(&mut self, now: Instant) {
        self.subscribed_at = now;
        self.groups.iter_mut().for_each(|it| it.history.subscribed_at = now);
        self.members.iter_mut().for_each(|it| it.topics_seen = 0);
    }

    pub fn has_reviewed_after(&self, at: Instant) -> bool {
        self.reviewed_at > at || self.is_empty()
    }

    /// Whether this survey should show it the members. Lags go on growing meanwhile, so none is understated.
    pub fn is_due(&self, now: Instant) -> bool {
        let names = self.groups.iter().map(|it| it.active.len()).sum::<usize>().saturating_sub(FEW_NAMES);
        now >= self.reviewed_at + (REST_PER_NAME * names as u32).min(LONGEST_REST)
    }

    /// Whether a name that is over the limit by the last review may be current. Its notice cannot wait for the next.
    pub fn may_have_caught_up(&self, now: Instant, limit: Duration, is_fresh: impl Fn(Carrier) -> bool) -> bool {
        self.groups.iter().any(|group| group.may_have_caught_up(now, limit, &is_fresh))
    }

    /// A survey shows it every member, and ends in a review. Those of the member's topics are tracked that `matter`.
    pub fn note_member(
        &mut self,
        slot: usize,
        (vitals, pass): (Vitals, &Option<Pass>),
        names: &Directory,
        matters: impl Fn(TopicId) -> bool,
    ) {
        let group = &mut self.groups[self.members[slot].group];
        for topic in names.topics_from(self.members[slot].topics_seen).filter(|&it| matters(it)) {
            group.find(Carrier { slot, topic }, names, &mut self.members);
        }
        let member = &mut self.members[slot];
        member.pass.clone_from(pass);
        (member.vitals, member.topics_seen) = (vitals, names.topic_count());
    }

    /// `read` says how a member's topic stands.
    pub fn review(
        &mut self,
        (now, subscriptions): (Instant, &Subscriptions),
        read: impl Fn(Carrier, &Inbox) -> Reading,
        out: &mut Output<'_>,
    ) {
        self.reviewed_at = now;
        // A subscription that replaces another with no break is owed a member's backlog from the time of both.
        self.owed_from = subscriptions.owed_for(now).map(|it| (now - it).min(self.owed_from.unwrap_or(now)));
        self.members.iter_mut().filter(|it| !it.vitals.is_live).for_each(|it| it.trailed_at = now);
        self.members.iter_mut().filter(|it| !it.vitals.is_over).for_each(|it| it.given_up_at = now);
        for group in &mut self.groups {
            (group.history.reviewed_at, group.history.owed_from) =
                (now, self.owed_from.unwrap_or(group.history.owed_from));
            group.history.ever_owed_from = self.ever_owed_from.unwrap_or(now);
            group.review(&mut self.members, &read, out);
        }
    }

    /// Whether a message has been put in the inbox since the last call that may be older than its topic's lag.
    #[inline]
    pub fn take_old_news(&mut self) -> bool {
        self.groups.iter_mut().fold(false, |any, it| std::mem::take(&mut it.voice.has_old_news) | any)
    }

    /// The lag of each wanted topic of each feed, and of `>`.
    pub fn lags(&self, now: Instant) -> impl Iterator<Item = (&str, Duration)> {
        self.groups.iter().flat_map(move |group| group.lags(now))
    }

    /// Which life a member's topic is, for a reader that has taken the inbox's events before this number.
    pub fn placing(&self, carrier: Carrier, taken: u64) -> Placing {
        let placing = |name: &Name| name.placing(carrier, &self.members[carrier.slot], taken);
        self.name_of(carrier).map_or(Placing::Unknown, placing)
    }

    /// The life that a feed's state of this name has now, if it has one. It is absent if no member of the feed is known.
    pub fn present_life(&self, feed: &str, name: &str) -> Option<Option<u64>> {
        let life = self.group(feed)?.state_named(name).map(|it| &it.lives.present);
        Some(life.filter(|it| it.has_begun).map(|it| it.label.serial))
    }

    /// A time at which some level member had yet to declare that life.
    pub fn absent_until(&self, feed: &str, name: &str) -> Option<Instant> {
        let (group, name) = self.group(feed).and_then(|it| Some((it, it.state_named(name)?)))?;
        let members = group.scene(&self.members).all().filter(|it| it.1.vitals.has_whole_state);
        let times = members.filter_map(|(slot, member)| match name.lives.present.track_of(slot, &name.tracks) {
            Some(track) => track.declared_after,
            None => member.vouched_until(member.listed_until()),
        });
        // A member also lacks a life that has ended.
        let holders = name.tracks.iter().filter(|it| name.lives.present.has(it));
        times.max().min(holders.map(|it| it.open_until).max())
    }

    /// A time before which a member's source gave nothing that it had not published by `read_until`.
    pub fn sworn_until(&self, slot: usize, read_until: Instant) -> Option<Instant> {
        self.members.get(slot)?.sworn_until(read_until)
    }

    /// The same if it did not hang within its pledge.
    pub fn vouched_until(&self, slot: usize, read_until: Instant) -> Option<Instant> {
        self.members.get(slot)?.vouched_until(read_until)
    }

    fn group(&self, feed: &str) -> Option<&Group> {
        self.groups.iter().find(|it| it.name == feed)
    }

    fn name_of(&self, carrier: Carrier) -> Option<&Name> {
        let member = self.members.get(carrier.slot)?;
        Some(&self.groups[member.group].names[*member.topics.get(&carrier.topic)?].0)
    }

    #[cold]
    fn update(
        &mut self,
        carrier: Carrier,
        names: &Directory,
        out: &mut Output<'_>,
        change: impl FnOnce(&mut Track, Instant, &Member),
    ) {
        let group = &mut self.groups[self.members[carrier.slot].group];
        let key = group.find(carrier, names, &mut self.members);
        group.with_track((key, carrier), &self.members, out, |name, index, scene, teller| {
            let track = &mut name.tracks[index];
            track.reading.retired_at = names.retired_at(carrier.topic).or(track.reading.retired_at);
            change(track, scene.now, &scene.members[carrier.slot]);
            name.follow_up(index, scene, teller);
        });
    }
}
