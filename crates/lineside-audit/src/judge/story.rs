//! What one desk was told of each epoch, and the promises that the mere order and content of its events can break.

use std::collections::{BTreeMap, HashMap};

use lineside::Loss;

use super::epoch::Epoch;
use super::hardship::Hardship;
use super::interest::matches;
use super::limits::CAUSE_FOR_SILENCE;
use super::spans::Spans;
use super::verdict::{Rule, Verdict, seconds};
use crate::record::{Fact, Life, Line, Micros, News, SECOND, WINDOW};

/// One epoch, as one desk heard it.
#[derive(Default)]
pub(super) struct Story<'a> {
    pub announced: Option<Micros>,
    /// When a later life of the publisher was announced.
    pub succeeded: Option<Micros>,
    pub closed: Option<Micros>,
    pub has_conflict: bool,
    /// Each from its `Silent` until its `Back`.
    pub silences: Vec<(Micros, Option<Micros>)>,
    /// Each from its `Unicast` until its `Multicast`.
    pub on_unicast: Vec<(Micros, Option<Micros>)>,
    /// The first open notice of each time that it was taken for dead, and when it came back if it did.
    pub deaths: Vec<(Micros, Option<Micros>)>,
    pub streams: HashMap<&'a str, Telling>,
    /// For each notice of unnamed topics: when the newest stream that it could mean was declared, and when it came.
    pub unnamed: Vec<(Option<Micros>, Micros)>,
    /// The first of those that came when it could be taken for dead, and not merely for unheard.
    pub unnamed_for_good: Option<Micros>,
    /// Such a notice stands.
    pub is_left_unnamed: bool,
    /// So does an open notice of some stream.
    pub has_open_notices: bool,
}

/// One stream of a story.
#[derive(Default)]
pub(super) struct Telling {
    /// The highest number delivered, or named by an exact notice.
    pub reached: u64,
    /// What became of message `n` is at `n - 1`.
    pub fates: Vec<Option<(Micros, Fate)>>,
    pub is_left_open: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Fate {
    Delivered,
    Expired,
    Gone,
    /// Covered by an open notice.
    MaybeLost,
}

impl Story<'_> {
    pub fn ended(&self) -> Option<Micros> {
        self.closed.or(self.succeeded)
    }

    fn is_left_open(&self) -> bool {
        self.is_left_unnamed || self.has_open_notices
    }

    /// An epoch that had its open notices and has come back owes all that it owed before.
    fn take_back_open_notices(&mut self, at: Micros) {
        (self.is_left_unnamed, self.has_open_notices) = (false, false);
        self.deaths.iter_mut().for_each(|(_, back)| *back = back.or(Some(at)));
        for telling in self.streams.values_mut().filter(|telling| telling.is_left_open) {
            telling.is_left_open = false;
            telling.fates.truncate(telling.reached as usize);
        }
    }
}

pub(super) struct Reader<'a, 'b> {
    pub desk: &'a Life,
    pub hardship: &'b Hardship,
    pub epochs: &'b BTreeMap<u64, Epoch<'a>>,
    pub verdict: &'b mut Verdict,
    pub stories: BTreeMap<u64, Story<'a>>,
    /// When each pattern was last dropped.
    pub unsubscribed: HashMap<&'a str, Micros>,
    pub subscribed_at: Micros,
}

impl<'a> Reader<'a, '_> {
    pub fn read(&mut self, line: Line<'a>) {
        match line.fact {
            Fact::Unsubscribed { pattern } => _ = self.unsubscribed.insert(pattern, line.at),
            Fact::Subscribing { .. } => self.subscribed_at = line.at,
            _ => {}
        }
        let (Fact::Message { source, .. }
        | Fact::Loss { source, .. }
        | Fact::Overtaken { source, .. }
        | Fact::Told(_, source)) = line.fact
        else {
            return;
        };
        let desk = self.desk;
        let event = || format!("{} at {}: {:?}", desk.record, seconds(line.at), line.fact);
        let Some(epoch) = self.epochs.get(&source.epoch).filter(|epoch| epoch.source == source) else {
            self.verdict.check(Rule::Genuine, false, event);
            return;
        };
        self.verdict.check(Rule::Private, epoch.life.is_stranger == desk.is_stranger, event);

        let needs_no_announcement = match line.fact {
            Fact::Loss { stream, is_expired: false, .. } => stream == Loss::UNNAMED || self.has_missed_its_turn(epoch),
            _ => false,
        };
        let story = self.stories.entry(source.epoch).or_default();
        let is_announcement = matches!(line.fact, Fact::Told(News::NewEpoch, _));
        let is_in_place = story.announced.is_none() == is_announcement || needs_no_announcement;
        self.verdict.check(Rule::Announced, is_in_place, event);
        // The messages of one that was only cut off may come before the heartbeat that brings `Back`.
        let goes_on = matches!(line.fact, Fact::Message { .. } | Fact::Loss { is_expired: true, .. });
        let is_known_twin = story.has_conflict && line.at < epoch.life.ending;
        if goes_on && story.is_left_open() && (is_known_twin || !epoch.may_be_taken_for_gone(line.at)) {
            story.take_back_open_notices(line.at);
        }
        // A later subscription can still get an open notice for a stream, and so can one that was dropped.
        let is_dropped = |stream, telling: &Telling| {
            let topics = || epoch.streams.get(stream).into_iter().flat_map(|stream| &stream.topics);
            let mut drops = self.unsubscribed.iter().filter(|(pattern, _)| topics().any(|it| matches(pattern, it)));
            drops.any(|(_, &dropped)| telling.fates.iter().flatten().all(|&(at, _)| at < dropped))
        };
        // One that has never answered gets that notice each time that it falls silent, so it must have been heard again.
        let fell_silent_again = |&(_, told): &(_, Micros)| {
            line.at - told >= CAUSE_FOR_SILENCE
                && self.hardship.hindered.outside(epoch.life.ended, told) < CAUSE_FOR_SILENCE
        };
        let may_follow_unnamed = match line.fact {
            Fact::Loss { stream: Loss::UNNAMED, .. } => {
                let is_for_later_subscription = story.unnamed.last().is_some_and(|it| it.1 <= self.subscribed_at);
                is_for_later_subscription
                    || (story.announced.is_none() && story.unnamed.last().is_some_and(fell_silent_again))
            }
            Fact::Loss { stream, last: None, .. } => story.streams.get(stream).is_none_or(|it| is_dropped(stream, it)),
            fact => matches!(fact, Fact::Told(..)),
        };
        let is_over = story.ended().is_some() || (story.is_left_unnamed && !may_follow_unnamed);
        self.verdict.check(Rule::Unmixed, !is_over, event);
        match line.fact {
            Fact::Told(news, _) => self.read_news(epoch, line.at, news, event),
            Fact::Loss { stream: Loss::UNNAMED, first: 1, last: None, is_expired: false, .. } => {
                self.read_unnamed(epoch, line.at, event)
            }
            // It names what the stream has passed, and on a stream of one topic its ends were never told.
            Fact::Overtaken { stream, first, last, .. } => {
                let is_shared = epoch.streams.get(stream).is_some_and(|it| it.topics.len() > 1);
                let is_exact = story.streams.get(stream).is_some_and(|it| {
                    let is_untold = |seq: u64| is_shared || it.fates.get(seq as usize - 1).is_none_or(Option::is_none);
                    0 < first
                        && first <= last
                        && (last < it.reached || it.is_left_open)
                        && is_untold(first)
                        && is_untold(last)
                });
                self.verdict.check(Rule::ExactNotice, is_exact, event);
            }
            _ => self.read_stream(epoch, line, event),
        }
    }

    fn has_missed_its_turn(&self, epoch: &Epoch<'a>) -> bool {
        let mut later = self.epochs.values().filter(|other| other.is_namesake_of(epoch) && other.opened > epoch.opened);
        later.any(|other| self.stories.get(&other.source.epoch).is_some_and(|story| story.announced.is_some()))
    }

    fn may_get_open_notices(&self, epoch: &Epoch<'a>, at: Micros) -> bool {
        let severed = self.hardship.maybe_severed.iter().chain(epoch.hardship.maybe_severed.iter());
        // A desk that was stopped next to a cut cannot tell what it would have heard.
        let severed: Spans = severed.chain(epoch.hardship.stopped.iter()).collect();
        let unheard: Spans = severed.iter().chain(self.hardship.stopped.iter()).collect();
        let since = at - WINDOW - SECOND;
        epoch.may_be_taken_for_gone(at) || (severed.within(since, at) >= SECOND && unheard.within(since, at) >= WINDOW)
    }

    /// It names no stream, so it settles no message, and stands in for no other notice.
    fn read_unnamed(&mut self, epoch: &Epoch<'a>, at: Micros, event: impl Fn() -> String) {
        // The time before the desk began is no cause: it must have heard the epoch, and then lost it.
        let at_desk = self.hardship.stopped.iter().chain(self.hardship.faulted.iter());
        let trouble: Spans = at_desk.chain(epoch.hardship.hindered.iter()).collect();
        let may_be_unanswered = trouble.within(at - SECOND, at) >= CAUSE_FOR_SILENCE;
        let is_due = self.may_get_open_notices(epoch, at);
        let story = self.stories.entry(epoch.source.epoch).or_default();
        let untold = epoch.streams.iter().filter(|(name, _)| !story.streams.contains_key(*name));
        let declared = untold.map(|(_, stream)| stream.declared).filter(|&declared| declared <= at).max();
        self.verdict.check(Rule::ExactNotice, is_due || (may_be_unanswered && story.announced.is_none()), event);
        story.unnamed.push((declared, at));
        story.unnamed_for_good = story.unnamed_for_good.or(epoch.may_be_taken_for_gone(at).then_some(at));
        story.is_left_unnamed = true;
    }

    fn read_news(&mut self, epoch: &Epoch<'a>, at: Micros, news: News, event: impl Fn() -> String + Copy) {
        let story = self.stories.entry(epoch.source.epoch).or_default();
        let is_back = match news {
            News::NewEpoch => true,
            News::Back => at < epoch.life.ended || epoch.twin_since <= at,
            _ => news == News::NameConflict && epoch.twin_since <= at,
        };
        if is_back {
            story.take_back_open_notices(at);
        }
        let silence = story.silences.last_mut().filter(|(_, back)| back.is_none());
        match news {
            News::NewEpoch => {
                story.announced = Some(at);
                let namesakes = self.epochs.values().filter(|other| other.is_namesake_of(epoch));
                for other in namesakes {
                    let Some(other_story) = self.stories.get_mut(&other.source.epoch) else { continue };
                    if other.is_twin_of(epoch) {
                        // One that has had its open notices is taken for dead without more.
                        let is_new = other_story.deaths.last().is_none_or(|(_, back)| back.is_some());
                        other_story.deaths.extend((other_story.has_open_notices && is_new).then_some((at, None)));
                        continue;
                    }
                    // A later life that never answered has had only a notice for `>`, which begins nothing.
                    if other.opened > epoch.opened && other_story.announced.is_none() && other_story.streams.is_empty()
                    {
                        continue;
                    }
                    self.verdict.check(Rule::Unmixed, other.opened < epoch.opened, event);
                    other_story.succeeded.get_or_insert(at);
                }
            }
            News::Silent => {
                if self.verdict.check(Rule::SilenceTrue, silence.is_none(), event) {
                    story.silences.push((at, None));
                }
            }
            News::Back => {
                self.verdict.check(Rule::SilenceTrue, silence.map(|(_, back)| *back = Some(at)).is_some(), event);
            }
            News::Closed => {
                story.closed = Some(at);
                self.verdict.check(Rule::Ended, epoch.closing.is_some_and(|closing| closing <= at), event);
            }
            News::Unicast => story.on_unicast.push((at, None)),
            News::Multicast => story.on_unicast.iter_mut().for_each(|(_, back)| *back = back.or(Some(at))),
            News::NameConflict => {
                story.has_conflict = true;
                self.verdict.check(Rule::Twins, epoch.twin_since <= at, event);
            }
        }
    }

    fn read_stream(&mut self, epoch: &Epoch<'a>, Line { at, fact }: Line<'a>, event: impl Fn() -> String + Copy) {
        let (Fact::Message { stream, .. } | Fact::Loss { stream, .. }) = fact else { return };
        let Some(messages) = epoch.streams.get(stream).map(|stream| &stream.messages) else {
            self.verdict.check(Rule::Genuine, false, event);
            return;
        };
        let published = |seq: u64| messages.get((seq as usize).wrapping_sub(1)).filter(|message| message.offered <= at);
        let (first, last, fate) = match fact {
            Fact::Message { topic, seq, digest, .. } => {
                let is_genuine = published(seq).is_some_and(|sent| (sent.topic, sent.digest) == (topic, digest));
                self.verdict.check(Rule::Genuine, is_genuine, event);
                (seq, seq, Fate::Delivered)
            }
            Fact::Loss { first, last: Some(last), is_expired: true, .. } => {
                let is_old = published(last).is_none_or(|newest| newest.offered + WINDOW <= at);
                self.verdict.check(Rule::FullWindow, is_old, event);
                self.verdict.check(Rule::ExactNotice, 0 < first && first <= last && published(last).is_some(), event);
                (first, last, Fate::Expired)
            }
            Fact::Loss { first, last, is_expired, .. } => {
                let is_gone =
                    epoch.may_be_taken_for_gone(at) || (last.is_none() && self.may_get_open_notices(epoch, at));
                let existed = match last {
                    Some(last) => 0 < first && first <= last && published(last).is_some(),
                    None => (1..=messages.len() as u64 + 1).contains(&first),
                };
                self.verdict.check(Rule::ExactNotice, is_gone && existed && !is_expired, event);
                last.map_or((first, u64::MAX, Fate::MaybeLost), |last| (first, last, Fate::Gone))
            }
            _ => return,
        };

        let story = self.stories.entry(epoch.source.epoch).or_default();
        if fate == Fate::MaybeLost
            && epoch.may_be_taken_for_gone(at)
            && story.deaths.last().is_none_or(|(_, back)| back.is_some())
        {
            story.deaths.push((at, None));
        }
        story.has_open_notices |= fate == Fate::MaybeLost;
        let telling = story.streams.entry(stream).or_default();
        self.verdict.check(Rule::Unmixed, !telling.is_left_open, event);
        self.verdict.check(Rule::InOrder, first > telling.reached, event);
        telling.is_left_open = fate == Fate::MaybeLost;
        let last = last.min(messages.len() as u64);
        if !telling.is_left_open {
            telling.reached = telling.reached.max(last);
        }
        telling.fates.resize(messages.len(), None);
        for seq in first.max(1)..=last {
            telling.fates[seq as usize - 1] = Some((at, fate));
        }
    }
}
