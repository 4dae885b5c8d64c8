//! Takes back what waits for the application on topics that it has unsubscribed from.
//!
//! A topic's events are cut off at its first waiting message, as if the stream had got no further. So no notice follows a gap.

use std::ops::Range;

use rustc_hash::FxHashMap;

use super::chunk::{Scope, Spot, UNDATED};
use super::inbox::Waiting;
use super::{Author, Inbox, Names, QueuedEvent, Subscriptions};
use crate::subscriber::presence::StreamKey;
use crate::{Cause, TopicId};

/// What is taken back of the topics of one name in one stream. Its numbers are the application's.
#[derive(Debug)]
pub struct Withdrawal {
    /// The first message, and its topic.
    pub oldest: (Waiting, TopicId),
    /// The events after that.
    pub later: Vec<Spot>,
    /// The messages, and those that the notices among them named.
    pub numbers: Vec<Range<u64>>,
    /// The topics whose `Retired` is among them.
    pub retired: Vec<TopicId>,
    /// A `Loss` is among them or stays behind them, so they cannot go without a notice.
    pub has_loss: bool,
}

/// `events` are from [`Inbox::disown`]. `name_of` gives a topic's stream and name, and `is_alone` says whether that is
/// the only name in the stream. Otherwise a notice for the whole stream stays, for the sake of the others.
pub fn choose<'a>(
    events: Vec<(Spot, QueuedEvent)>,
    name_of: impl Fn(TopicId) -> (StreamKey, &'a str),
    is_alone: impl Fn(TopicId) -> bool,
) -> FxHashMap<(StreamKey, &'a str), Withdrawal> {
    let mut chosen = FxHashMap::<_, Withdrawal>::default();
    for (spot, event) in events {
        let Some(name) = event.topic().map(&name_of) else { continue };
        let Some(withdrawal) = chosen.get_mut(&name) else {
            if let QueuedEvent::Message { topic, seq, stamp, .. } = event {
                let (oldest, numbers) = ((Waiting { spot, seq, stamp }, topic), Vec::from_iter(Some(seq..seq + 1)));
                chosen.insert(
                    name,
                    Withdrawal { oldest, later: Vec::new(), numbers, retired: Vec::new(), has_loss: false },
                );
            }
            continue;
        };
        match event {
            QueuedEvent::Message { seq, .. } => withdrawal.numbers.push(seq..seq + 1),
            QueuedEvent::Retired { topic, .. } => withdrawal.retired.push(topic),
            QueuedEvent::Loss { topic, scope, first, last, .. } if event.is_in_sequence() => {
                withdrawal.has_loss = true;
                if matches!(scope, Scope::SharedStream(_)) && !is_alone(topic) {
                    continue;
                }
                withdrawal.numbers.extend(last.map(|last| first..last + 1));
            }
            _ => continue,
        }
        withdrawal.later.push(spot);
    }
    chosen
}

/// For the topics that no stream speaks for any more, because they or their epochs have been forgotten: puts one open
/// notice in place of the waiting messages of each that matches, and that no subscription selects.
pub fn withdraw_forgotten(
    pattern: &str,
    (author, names): (Author, &dyn Names),
    live: &Subscriptions,
    inbox: &mut Inbox,
) {
    let mut topics = names.topics_matching(pattern);
    topics.retain(|&it| names.shown_as(it).is_some_and(|name| live.join_point(name).is_none()));
    let (events, mut spots) = (inbox.disown(author, &topics), Vec::new());
    for withdrawal in choose(events, |it| (names.stream(it), names.topic(it).0), |_| false).into_values() {
        let (Waiting { spot, seq: first, .. }, topic) = withdrawal.oldest;
        let (name, stream_name, _) = names.topic(topic);
        let (scope, cause) = (if name == stream_name { Scope::Stream } else { Scope::Topic }, Cause::Unsubscribed);
        inbox.replace(spot, QueuedEvent::Loss { topic, scope, first, last: None, cause, since: UNDATED });
        if inbox.author(author.slot()) == author {
            inbox.note_loss(author.slot());
        }
        spots.extend(withdrawal.later);
    }
    spots.sort_unstable();
    inbox.remove(&spots);
}
