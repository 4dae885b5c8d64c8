//! What an epoch does as a member of a feed: it passes on its pledges, and is asked where the merge should begin.

use std::time::Duration;

use lineside_merge::SubscriptionId;

use super::parts::RemoteEpoch;
use crate::member::SKEW;
use crate::subscriber::desk::Desk;
use crate::subscriber::presence::{Retry, Standing};
use crate::subscriber::streams::OWED_UNTIL;
use crate::time::ms;
use crate::wire::{Body, Heartbeat, List, Locate, Located, Reaching, Tag};
use crate::{Instant, TopicId};

/// One question serves the subscriptions that began this little later.
const SAME_MOMENT: Duration = ms(1);

/// The room for each of a request's two lists, so that the answer, which is longer, fits in the shortest datagram.
const LIST_BYTES: usize = 160;

impl RemoteEpoch {
    pub fn is_member(&self) -> bool {
        self.streams.is_member
    }

    /// Whether it is a member that the merge should count on: it has had its turn, and may still answer.
    pub fn is_present(&self) -> bool {
        let (at, has_turn) =
            (self.contact.reviewed_at, matches!(self.life.standing, Standing::Current | Standing::Closed));
        has_turn && !self.is_barred() && !self.liveness.has_expired(at) && !self.liveness.has_left(at)
    }

    /// Whether it is not present, and may have published what no other member has. One with no successor may only be cut
    /// off, and one that has just been replaced may have been ahead of the others.
    pub fn is_absent(&self) -> bool {
        let may_lead = match self.life.standing {
            Standing::Current => self.liveness.has_expired(self.contact.reviewed_at),
            Standing::Superseded => self.liveness.quiet() < SKEW + OWED_UNTIL,
            Standing::Pending | Standing::Closed => false,
        };
        may_lead && !self.is_barred() && !self.liveness.has_closed()
    }

    /// One that is met after a later life of its name is merged like any other, but is never announced.
    pub fn set_missed_its_turn(&mut self, has_missed: bool) {
        self.notices.has_missed_its_turn = has_missed && !self.is_announced();
    }

    /// Whether the desk lacks something of its streams that is older than this.
    pub fn is_behind_by(&self, now: Instant, limit: Duration) -> bool {
        self.streams.awake().any(|(_, it)| it.has_hole() && it.lag(now, &self.survey.clock) > limit)
    }

    pub(super) fn hear_pledge(&mut self, now: Instant, beat: &Heartbeat<'_>, desk: &mut Desk) {
        let Some(member) = desk.merger.member_mut(self.streams.slot) else { return };
        member.clock = self.survey.clock;
        if member.hear(beat) {
            desk.reader(now, self.streams.slot).iter_mut().for_each(|reader| reader.pass_on_pledge());
        }
    }

    /// Gives the merge the names that it has not had, and asks whatever it needs to know.
    pub fn declare_to_merge(&mut self, now: Instant, desk: &mut Desk) {
        let slot = self.streams.slot;
        let (subscriptions, _, mut sink) = desk.for_names();
        sink.now = now;
        let Some(mut reader) = sink.reader(slot) else { return };
        reader.member.clock = self.survey.clock;
        let starts = reader.declare(&self.streams, subscriptions);
        starts.iter().for_each(|&(stream, seq)| self.streams.place(stream, seq, &mut sink));
        if !starts.is_empty() {
            self.follow_up(now, desk);
        }
        // A member that was born after a subscription began has nothing to say of it.
        let is_too_young = |it: &(SubscriptionId, Duration)| it.1.is_zero();
        for (id, _) in self.questions(desk).into_iter().filter(is_too_young) {
            desk.reader(now, slot).iter_mut().for_each(|reader| reader.answer(id, None));
        }
        self.reconsider_questions(now, desk);
    }

    /// Tells the merge how far its streams have been read.
    pub fn report_to_merge(&mut self, now: Instant, desk: &mut Desk) {
        let Some(mut reader) = desk.reader(now, self.streams.slot) else { return };
        let is_steady = reader.read(&self.streams) && reader.feed.has_started_all();
        (self.streams.awaits_merge, self.streams.was_merged) =
            (!is_steady, self.streams.was_merged || reader.member.id.is_some());
        // One that has closed serves later rewinds for as long as it lingers.
        if !is_steady && self.life.standing == Standing::Closed && self.is_present() {
            self.make_current(now, desk);
        }
        self.reconsider_questions(now, desk);
    }

    /// Takes in an answer to [`poll_questions`](Self::poll_questions), and says whether it is one.
    pub(super) fn hear_answers(&mut self, now: Instant, located: &Located<'_>, desk: &mut Desk) -> bool {
        let asked_at = Instant::from_nanos(located.nonce.0.wrapping_sub(self.discovery.secret));
        if !self.is_member() || !(self.life.found_at..=now).contains(&asked_at) {
            return false;
        }
        // If its clock has stood still, the question was about too late an uptime. No subscription then finds its own here.
        self.contact.check(now, asked_at, located.uptime);
        self.contact.was_misled_after = None;
        let (slot, questions, mut is_news) = (self.streams.slot, self.questions(desk), false);
        let mut sink = desk.sink();
        sink.now = now;
        for reached in located.subscriptions.clone() {
            let asked = Duration::from_nanos(reached.subscription);
            for &(id, _) in
                questions.iter().filter(|it| it.1.checked_sub(asked).is_some_and(|it| it <= SAME_MOMENT * 2))
            {
                sink.reader(slot).iter_mut().for_each(|reader| reader.answer(id, reached.located));
                is_news = true;
            }
        }
        for placed in located.places.clone() {
            if let Some(stream) = self.directory().stream_of(TopicId(placed.topic))
                && sink.reader(slot).is_some_and(|mut reader| reader.place(stream, &placed))
            {
                self.streams.place(stream, placed.seq, &mut sink);
                is_news = true;
            }
        }
        if is_news {
            self.discovery.questions = Retry::IDLE;
            self.reconsider_questions(now, desk);
            self.follow_up(now, desk);
        }
        true
    }

    /// Writes the merge's questions if they are due, and returns their length.
    pub(super) fn poll_questions(
        &mut self,
        now: Instant,
        token: Tag,
        desk: &mut Desk,
        buffer: &mut [u8],
    ) -> Option<usize> {
        if now < self.discovery.questions.due_at() {
            return None;
        }
        self.discovery.questions.sent_in_haste(now, self.contact.answer_time());
        self.contact.space(now, &mut self.discovery.questions);
        let mut uptimes = Vec::from_iter(self.questions(desk).into_iter().map(|it| it.1));
        uptimes.sort_unstable();
        uptimes.dedup_by(|later, earlier| *later - *earlier <= SAME_MOMENT);
        // Uptimes travel as whole microseconds.
        let uptimes = uptimes.into_iter().map(|it| Duration::from_micros(it.as_micros() as u64));
        let reachings = uptimes.map(|uptime| Reaching { subscription: uptime.as_nanos() as u64, uptime });
        let member = desk.merger.member(self.streams.slot)?;
        let (first, second) = (&mut [0; LIST_BYTES], &mut [0; 2 * LIST_BYTES]);
        let places = List::fill(second, member.placings(desk.merger.feed(member.feed?)?));
        let nonce = Tag(self.discovery.secret.wrapping_add(now.as_nanos()));
        let locate = Locate::new(token, nonce, self.directory().topic_count());
        let locate = Locate { subscriptions: List::fill(first, reachings), places, ..locate };
        Some(Body::Locate(locate).start(self.epoch, buffer).finish())
    }

    /// The subscriptions that it has yet to answer for, each with the uptime at which it began.
    fn questions(&self, desk: &Desk) -> Vec<(SubscriptionId, Duration)> {
        let member = desk.merger.member(self.streams.slot);
        let questions = member.and_then(|it| Some(desk.merger.feed(it.feed?)?.questions(it.id?)));
        questions.into_iter().flatten().map(|(id, join)| (id, join.uptime(&self.contact))).collect()
    }

    fn reconsider_questions(&mut self, now: Instant, desk: &Desk) {
        let member = desk.merger.member(self.streams.slot);
        let has_any = member.and_then(|member| {
            let feed = desk.merger.feed(member.feed?)?;
            Some(feed.questions(member.id?).next().is_some() || member.placings(feed).next().is_some())
        });
        if has_any == Some(true) {
            self.discovery.questions.request_by(now);
            self.wake_at = self.wake_at.min(self.discovery.questions.due_at());
        } else {
            self.discovery.questions = Retry::IDLE;
        }
    }
}
