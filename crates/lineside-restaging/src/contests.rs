//! The keys on which the publishers of one topic differ.
//!
//! What a desk gives for such a key, and whether that is live, depends on who changed it when. Values do not show that,
//! and nor does the order of lines: a snapshot, or a backlog after a cut, may bring a change that is older than the last.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::time::Duration;

use anyhow::Result;
use lineside_recording::state_output::{PROMPT, StateLine, Stream, Value};

use super::script::Part;
use super::step::Step;

/// A publisher's name, a topic, a key and its new value.
pub type Change = (String, String, String, Option<Vec<u8>>);

/// Each takes a round to play. Those beyond can sway only which value is given as disputed.
const MOST_CHANGES: usize = 16;

/// A key that nobody has is remembered for at least this long, since an older put may be recorded after its delete.
const DELETES_MATTER_FOR: Duration = Duration::from_secs(60);

/// A topic and a key.
pub type Place = (String, String);

/// A publisher's change of a key.
#[derive(Clone)]
struct Word {
    publisher: String,
    value: Option<Vec<u8>>,
    recorded_at: Duration,
    /// The earliest and latest that it can have been published, in microseconds from the start of the recording.
    date: (i64, i64),
    /// The line at which its publisher ends.
    ends_at: u64,
}

/// What is known of a change besides its line.
#[derive(Clone, Copy)]
pub struct Circumstances<'a> {
    pub part: &'a Part,
    /// The line is of its publisher's first state of the topic.
    pub is_first_state: bool,
    /// Its publisher is stalled, so desks will take the change to be as old as the stall.
    pub is_stalled: bool,
}

#[derive(Default)]
pub struct Contests {
    /// For each topic that more than one name keeps at some time, the changes of each key since they last agreed on it.
    words: BTreeMap<String, BTreeMap<String, Vec<Word>>>,
    /// The keys whose last changes have not been played in the order of their dates.
    pub misordered: BTreeSet<Place>,
    /// One of them could be put right at once.
    pub is_reordering_due: bool,
    tidied_at: Duration,
}

impl Word {
    /// Where dates leave the order open, the publisher that ends first counts as the later. The other's value then stays
    /// disputed after that end, as it did for the recorder.
    fn precedes(&self, recorded_earlier: &Self) -> bool {
        let ((from, until), (others_from, others_until)) = (self.date, recorded_earlier.date);
        let slack = PROMPT.as_micros() as i64;
        let (is_later, is_earlier) = (from + slack >= others_until, others_from + slack >= until);
        !is_later && (is_earlier || self.ends_at > recorded_earlier.ends_at)
    }
}

impl Contests {
    pub fn among(parts: &[Part]) -> Self {
        let mut first_keepers = HashMap::new();
        let kept = parts.iter().flat_map(|part| part.first_sums.keys().map(|topic| (topic, &part.name)));
        let shared = kept.filter(|&(topic, name)| *first_keepers.entry(topic).or_insert(name) != name);
        Self { words: shared.map(|it| (it.0.clone(), BTreeMap::new())).collect(), ..Self::default() }
    }

    pub fn is_shared(&self, topic: &str) -> bool {
        self.words.contains_key(topic)
    }

    /// For a change of a shared topic, returns the step that keeps it in order at any speed.
    pub fn note(&mut self, at: Duration, line: &StateLine, how: Circumstances<'_>) -> Result<Option<Step>> {
        let Some(Stream { publisher, topic, .. }) = line.stream() else { return Ok(None) };
        self.forget_old_deletes(at);
        let Some(keys) = self.words.get_mut(topic) else { return Ok(None) };
        let (key, seq, value, age_us) = match line {
            StateLine::Put { key, seq, value, age_us, .. } => (key, seq, Some(value.bytes()?), age_us),
            StateLine::Delete { key, seq, age_us, .. } => (key, seq, None, age_us),
            _ => return Ok(None),
        };
        let (words, place) = (keys.entry(key.clone()).or_default(), (topic.clone(), key.clone()));
        if value.is_none() && words.iter().rfind(|it| it.publisher == *publisher).is_none_or(|it| it.value.is_none()) {
            return Ok(None);
        }
        let last_rival = words.iter().rfind(|it| it.publisher != *publisher);
        let gap = last_rival.map_or(Duration::ZERO, |it| at.saturating_sub(it.recorded_at));
        let step = Step::KeepOrder { place: place.clone(), publisher: publisher.clone(), gap };

        let (at_us, age_us) = (at.as_micros() as i64, age_us.map(|it| it.min(u64::MAX / 4) as i64));
        let date = match (age_us, seq) {
            (Some(age), None) => (at_us - age - error_of(age), at_us - age + error_of(age)),
            // Older recordings have no ages.
            (None, None) if how.is_first_state && how.part.was_running => (i64::MIN, at_us),
            (age, _) => (at_us - age.unwrap_or(0), at_us - age.unwrap_or(0)),
        };
        let ends_at = how.part.end.map_or(u64::MAX, |it| it.line);
        let word = Word { publisher: publisher.clone(), value, recorded_at: at, date, ends_at };
        let later = last_words(words).filter(|it| it.publisher != *publisher && word.precedes(it));
        let later = Vec::from_iter(later.flat_map(|it| deleted_by(words, it).into_iter().chain([it])).cloned());
        let is_misordered = how.is_stalled || !later.is_empty();
        // They will be said again, after this one.
        words.extend([word].into_iter().chain(later));
        if is_misordered && !agree(words) {
            self.misordered.insert(place);
            self.is_reordering_due |= seq.is_some() && !how.is_stalled;
        }
        let most = if agree(words) { 0 } else { MOST_CHANGES };
        while words.len() > most
            && let Some(at) = (0..words.len()).find(|&at| later_of(words, at).any(|it| it.value.is_some()))
        {
            words.remove(at);
        }
        Ok(Some(step))
    }

    /// Takes in a delete that only a snapshot has shown. Desks ignore the delete of a key that is not there, so it is played
    /// after a put, of the value that another publisher has.
    pub fn note_earlier_delete(
        &mut self,
        at: Duration,
        (stream, key, age_us): (&Stream, &str, u64),
        how: Circumstances<'_>,
    ) -> Result<()> {
        let Some(words) = self.words.get(&stream.topic).and_then(|it| it.get(key)) else { return Ok(()) };
        let age = age_us.min(u64::MAX / 4) as i64;
        let earliest = at.as_micros() as i64 - age - error_of(age);
        let is_known = last_words(words).any(|it| it.publisher == stream.publisher && it.date.1 >= earliest);
        let Some(value) = last_words(words).find_map(|it| it.value.as_deref()).filter(|_| !is_known) else {
            return Ok(());
        };
        let (value, place) = (Value::of(value), (stream.topic.clone(), key.to_owned()));
        let (stream, key, age_us) = (|| stream.clone(), || key.to_owned(), Some(age_us));
        self.note(at, &StateLine::Put { stream: stream(), key: key(), seq: None, value, age_us }, how)?;
        self.note(at, &StateLine::Delete { stream: stream(), key: key(), seq: None, age_us }, how)?;
        self.misordered.insert(place);
        Ok(())
    }

    fn forget_old_deletes(&mut self, at: Duration) {
        if at >= self.tidied_at + DELETES_MATTER_FOR {
            let tidied_at = std::mem::replace(&mut self.tidied_at, at);
            let matters = |it: &Word| it.value.is_some() || it.recorded_at >= tidied_at;
            self.words.values_mut().for_each(|keys| keys.retain(|_, words| last_words(words).any(matters)));
        }
    }

    /// Each publisher's last change of a key, from the earliest to the latest. There are none if they all agree.
    pub fn last_changes(&self, (topic, key): &Place) -> Vec<Change> {
        let words = self.words.get(topic).and_then(|it| it.get(key)).filter(|it| !agree(it));
        let change = |it: &Word| (it.publisher.clone(), topic.clone(), key.clone(), it.value.clone());
        words.into_iter().flat_map(|it| last_words(it)).map(change).collect()
    }

    /// The put that a change deleted. Desks ignore the delete of a key that is not there, so to repeat it takes both.
    pub fn deleted_by(&self, (publisher, topic, key, _): &Change) -> Option<Change> {
        let words = self.words.get(topic)?.get(key)?;
        let put = deleted_by(words, words.iter().rfind(|it| it.publisher == *publisher)?)?;
        Some((publisher.clone(), topic.clone(), key.clone(), put.value.clone()))
    }

    /// The changes that bring desks to the same view of each such key, in rounds with one change of a key at most.
    /// `keeps` says whether a name still has a topic.
    pub fn rounds(&self, keeps: impl Fn(&str, &str) -> bool) -> Vec<Vec<Change>> {
        let mut rounds = Vec::<Vec<_>>::new();
        for (topic, keys) in &self.words {
            for (key, words) in keys {
                let words = Vec::from_iter(words.iter().filter(|it| keeps(&it.publisher, topic)).cloned());
                if !agree(&words) {
                    rounds.resize(rounds.len().max(words.len()), Vec::new());
                    for (round, word) in rounds.iter_mut().zip(words) {
                        round.push((word.publisher, topic.clone(), key.clone(), word.value));
                    }
                }
            }
        }
        rounds
    }
}

/// By how many microseconds a desk takes an age in a snapshot to err. Two clocks may drift apart by one part in 2,000.
fn error_of(age_us: i64) -> i64 {
    PROMPT.as_micros() as i64 + age_us / 2000
}

fn last_words(words: &[Word]) -> impl Iterator<Item = &Word> {
    (0..words.len()).filter(|&at| later_of(words, at).next().is_none()).map(|at| &words[at])
}

/// If a publisher's last word is a delete, its last put.
fn deleted_by<'a>(words: &'a [Word], last: &Word) -> Option<&'a Word> {
    words.iter().rfind(|it| last.value.is_none() && it.publisher == last.publisher && it.value.is_some())
}

/// Whether each publisher's last word is the same.
fn agree(words: &[Word]) -> bool {
    last_words(words).all(|it| it.value == words[words.len() - 1].value)
}

/// What the publisher of this word has said since.
fn later_of(words: &[Word], at: usize) -> impl Iterator<Item = &Word> {
    words[at + 1..].iter().filter(move |it| it.publisher == words[at].publisher)
}
