//! Finds the doubts that no notice tells of, and the topics that a vague notice concerns, for a recorder to write down.

use std::collections::BTreeSet;
use std::time::Duration;

use lineside_proto::{Event, Instant, Loss, Subscriber};

use super::{Cause, LONGEST_TURN, Note};

/// A publisher under another key counts until it has been unheard for this long.
const OTHER_KEY_LASTS: Duration = Duration::from_secs(1);

/// `Deaf` comes this long after the last publisher was heard.
const DEAF_AFTER: Duration = Duration::from_millis(500);

/// `Blackout` comes within this time of `Hearing`, or not at all.
const BLACKOUT_WITHIN: Duration = Duration::from_secs(5);

/// The notice for an epoch that only other publishers have heard does not say when that lived. They tell of it within this time.
const MISSED_WITHIN: Duration = Duration::from_secs(10);

/// What a rewind lacks belongs at the very start of a recording.
const FIRST_MOMENT: Duration = Duration::from_millis(1);

/// Beyond so many, the last silence is taken to go on.
const MAX_SILENCES: usize = 16;

/// What the recorder's host and its watcher have shown so far.
#[derive(Default)]
pub struct Surroundings {
    /// How many datagrams have come under another key.
    pub under_other_keys: u64,
    pub has_unanswered_peer: bool,
    /// Its rewind reaches back to before every publisher that is known.
    pub has_short_rewind: bool,
    /// The patterns of which the watcher lacks some state.
    pub incomplete: Vec<String>,
}

#[derive(Default)]
pub struct Lookout {
    last_turn: Duration,
    looked_at: Duration,
    /// The doubts that it has said stand.
    standing: BTreeSet<(Cause, String)>,
    is_unnamed_behind: bool,
    /// `OtherFormat` has come, and `Current` for `>` has not. A long pause can withdraw that with its `Behind`.
    has_other_format: bool,
    under_other_keys: u64,
    other_key_heard_at: Option<Duration>,
    /// The patterns that have yet to have all of their state for the first time. It is absent before the first look.
    loading: Option<Vec<String>>,
    /// The times in which nothing was heard, since the recorder last heard for a while.
    silences: Vec<Silence>,
    /// How many blackouts the subscriber has put down to a cut.
    cuts: u32,
    has_told_of_rewind: bool,
}

struct Silence {
    from: Duration,
    /// Absent while the recorder is deaf.
    until: Option<Duration>,
    /// The host was off the network, or the recorder was paused.
    has_fault: bool,
}

impl Lookout {
    /// Call it before writing anything else of this time.
    pub fn begin_turn(&mut self, at: Duration) -> Option<Note> {
        let from = std::mem::replace(&mut self.last_turn, at);
        (at - from > LONGEST_TURN).then(|| {
            let is_deaf = self.silences.last().is_some_and(|it| it.until.is_none());
            let silence = self.begin_silence(from);
            (silence.until, silence.has_fault) = ((!is_deaf).then_some(at), true);
            Note::past(Cause::Paused, at - from)
        })
    }

    /// Whether [`explain`](Self::explain) must see it.
    #[inline]
    pub fn minds(event: &Event<'_>) -> bool {
        match event {
            Event::Loss(_) | Event::Deaf(_) | Event::Hearing | Event::Blackout(_) | Event::OtherFormat(_) => true,
            Event::Behind(it) => it.topic == Loss::UNNAMED,
            Event::Current(it) => it.topic == Loss::UNNAMED,
            _ => false,
        }
    }

    /// The notes to write before this event.
    pub fn explain(&mut self, event: Event<'_>, now: Instant, subscriber: &Subscriber) -> Vec<Note> {
        let at = self.last_turn;
        match event {
            Event::Loss(loss) => match subscriber.topics_of_loss(&loss) {
                Some(topics) => return vec![Note::LossTopics { topics }],
                None if loss.stream != Loss::UNNAMED => {}
                None if self.silences.is_empty() => return vec![Note::past(Cause::Lost, MISSED_WITHIN)],
                None => return self.doubt_silences(Cause::Lost, Duration::ZERO),
            },
            Event::Behind(it) => return self.begin_unnamed(it.lag, now, subscriber),
            Event::Current(_) => {
                (self.is_unnamed_behind, self.has_other_format) = (false, false);
                let ended = self.standing.extract_if(.., |it| it.0 == Cause::Unnamed);
                return ended.map(|(cause, pattern)| Note::ended(cause, &pattern)).collect();
            }
            Event::OtherFormat(_) => self.has_other_format = true,
            Event::Deaf(_) => self.begin_silence(at.saturating_sub(DEAF_AFTER)).until = None,
            Event::Hearing => self.silences.last_mut().into_iter().for_each(|it| it.until = Some(at)),
            Event::Blackout(length) => {
                let cuts = subscriber.cuts().blackouts;
                let is_cut = std::mem::replace(&mut self.cuts, cuts) < cuts;
                if is_cut || self.silences.iter().any(|it| it.has_fault) {
                    return self.doubt_silences(Cause::CutOff, length);
                }
            }
            _ => {}
        }
        Vec::new()
    }

    /// The host was off the network in the latest time for which the recorder has been deaf.
    pub fn note_cut(&mut self) {
        self.silences.last_mut().into_iter().for_each(|it| it.has_fault = true);
    }

    /// Call it five times a second, after a turn's events.
    pub fn look(&mut self, now: Instant, subscriber: &Subscriber, around: &Surroundings) -> Vec<Note> {
        let (at, unnamed) = (self.last_turn, subscriber.unnamed_topics(now));
        let since_last = at - std::mem::replace(&mut self.looked_at, at);
        if self.silences.last().and_then(|it| it.until).is_some_and(|until| at - until > BLACKOUT_WITHIN) {
            self.silences.clear();
        }
        if std::mem::replace(&mut self.under_other_keys, around.under_other_keys) < around.under_other_keys {
            self.other_key_heard_at = Some(at);
        }
        let loading = self.loading.get_or_insert_with(|| around.incomplete.clone());
        loading.retain(|it| around.incomplete.contains(it));

        // Each with the time for which it has stood. Every recorder lacks some answers in its first moments.
        let (all, has_begun) = (|| Loss::UNNAMED.to_owned(), at > LONGEST_TURN);
        let mut doubts = Vec::from_iter(unnamed.lost.into_iter().map(|it| (Cause::Unheard, it, since_last)));
        doubts.extend(loading.iter().filter(|_| has_begun).map(|it| (Cause::Incomplete, it.clone(), at)));
        doubts.extend((has_begun && around.has_unanswered_peer).then(|| (Cause::UnansweredPeer, all(), at)));
        let has_other_key = self.other_key_heard_at.is_some_and(|it| at - it < OTHER_KEY_LASTS);
        doubts.extend(has_other_key.then(|| (Cause::OtherKey, all(), since_last)));

        let (stood, mut notes, mut late) = (std::mem::take(&mut self.standing), Vec::new(), unnamed.late);
        // With no cause left, it is about to be current.
        if late.is_empty() {
            late.extend(stood.iter().filter(|it| it.0 == Cause::Unnamed).map(|it| it.1.clone()));
        }
        doubts.extend(late.into_iter().filter(|_| self.is_unnamed_behind).map(|it| (Cause::Unnamed, it, since_last)));
        if self.has_other_format && !self.is_unnamed_behind && subscriber.other_formats().next().is_none() {
            self.has_other_format = false;
            notes.push(Note::ended(Cause::Behind, Loss::UNNAMED));
        }
        if let Some(note) = self.doubt_rewind(around).filter(|_| has_begun) {
            self.has_told_of_rewind = true;
            notes.push(note);
        }
        for (cause, pattern, ago) in doubts {
            let key = (cause, pattern);
            notes.extend((!stood.contains(&key)).then(|| Note::standing(cause, &key.1, ago)));
            self.standing.insert(key);
        }
        notes.extend(stood.difference(&self.standing).map(|(cause, pattern)| Note::ended(*cause, pattern)));
        notes
    }

    /// The notes to write before the last line, for what can no longer turn out well.
    pub fn finish(&self, around: &Surroundings) -> Vec<Note> {
        let cut = self.silences.last().filter(|it| it.has_fault && it.until.is_none());
        let cut = cut.map(|it| Note::past(Cause::CutOff, self.last_turn - it.from));
        let peer = around.has_unanswered_peer.then(|| Note::Doubt {
            cause: Cause::UnansweredPeer,
            subject: Loss::UNNAMED.to_owned(),
            topics: vec![Loss::UNNAMED.to_owned()],
            is_loss: true,
            ago_us: self.last_turn.as_micros() as u64,
            length_us: None,
        });
        cut.into_iter().chain(peer).chain(self.doubt_rewind(around)).collect()
    }

    fn doubt_rewind(&self, around: &Surroundings) -> Option<Note> {
        let (at, is_news) = (self.last_turn, around.has_short_rewind && !self.has_told_of_rewind);
        is_news.then(|| Note::past(Cause::Lost, at).ended_before(at.saturating_sub(FIRST_MOMENT)))
    }

    /// Or goes on with the last.
    fn begin_silence(&mut self, from: Duration) -> &mut Silence {
        let has_ended = self.silences.last().is_none_or(|it| it.until.is_some_and(|until| until < from));
        if has_ended && self.silences.len() < MAX_SILENCES {
            self.silences.push(Silence { from, until: None, has_fault: false });
        }
        self.silences.last_mut().expect("there is one by now")
    }

    /// Something was missed in one of the silences. The last doubt lasts until now, and for `least` at least.
    fn doubt_silences(&self, cause: Cause, least: Duration) -> Vec<Note> {
        let at = self.last_turn;
        let (last, earlier) = self.silences.split_last().map_or((at, &[][..]), |(last, earlier)| (last.from, earlier));
        let earlier =
            earlier.iter().map(|it| Note::past(cause, at - it.from).ended_before(at - it.until.unwrap_or(at)));
        earlier.chain([Note::past(cause, least.max(at - last))]).collect()
    }

    /// `>` is behind. Each pattern that it stands for gets a doubt of its own, since each may end by itself.
    fn begin_unnamed(&mut self, lag: Duration, now: Instant, subscriber: &Subscriber) -> Vec<Note> {
        let (mut late, all) = (subscriber.unnamed_topics(now).late, Loss::UNNAMED.to_owned());
        // If its cause has gone already, it may have been any publisher.
        if late.is_empty() {
            late.push(all.clone());
        }
        let ago = lag.saturating_sub(subscriber.behind_after());
        let mut notes = Vec::from_iter(late.iter().map(|it| Note::standing(Cause::Unnamed, it, ago)));
        let (cause, topics) = (Cause::Behind, Vec::new());
        notes.push(Note::Doubt { cause, subject: all, topics, is_loss: false, ago_us: 0, length_us: None });
        self.standing.extend(late.into_iter().map(|it| (Cause::Unnamed, it)));
        self.is_unnamed_behind = true;
        notes
    }
}
