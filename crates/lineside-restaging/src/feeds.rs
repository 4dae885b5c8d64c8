//! The feeds with members in a recording. Each is played as the one publisher that desks saw, and its members not at all.

use std::collections::{BTreeSet, HashMap};

use anyhow::Result;
use lineside::{Epoch, Event, Retired, Source};
use lineside_proto::member::feed_of;
use lineside_recording::recording::{Recorded, Recording};
use lineside_recording::state_output::StateLine;

/// Up to release 72cf84a4, recordings do not say which publishers are members. There a feed's state has the epoch of a
/// member, and its messages have that, plus the number of epochs that the feed has had.
const MOST_EPOCHS: u64 = 1 << 20;

/// By name, the one epoch that a feed is played in.
#[derive(Default)]
pub struct RecordedFeeds(HashMap<String, Epoch>);

impl RecordedFeeds {
    pub fn find(mut recording: Recording) -> Result<Self> {
        let (mut feeds, mut members) = (HashMap::new(), HashMap::<_, BTreeSet<_>>::new());
        let mut epochs = HashMap::<String, BTreeSet<_>>::new();
        recording.each(|_, recorded| {
            if let Recorded::Event(Event::NewEpoch(_))
            | Recorded::State(StateLine::InStep { .. } | StateLine::Early { .. }) = recorded
                && let Some(Source { publisher, epoch }) = recorded.source()
            {
                epochs.entry(publisher.to_owned()).or_default().insert(epoch);
                feed_of(publisher)
                    .into_iter()
                    .for_each(|it| _ = members.entry(it.to_owned()).or_default().insert(epoch));
            } else if let Recorded::Event(Event::SpareLost(member)) = recorded {
                feeds.extend(feed_of(member.publisher).map(|it| (it.to_owned(), member.epoch)));
            }
            Ok(true)
        })?;
        for (name, of_members) in members {
            let is_derived = |epoch: &&Epoch| of_members.iter().any(|it| epoch.0.wrapping_sub(it.0) < MOST_EPOCHS);
            let epoch = epochs.get(&name).and_then(|it| it.iter().find(is_derived));
            feeds.extend(epoch.map(|&it| (name, it)));
        }
        feeds.extend(recording.members.iter().filter_map(|(name, &epoch)| Some((feed_of(name)?.to_owned(), epoch))));
        Ok(Self(feeds))
    }

    pub fn contains(&self, name: &str) -> bool {
        self.0.contains_key(name)
    }

    /// The feed, if this is news of one of its members and not of the feed itself.
    pub fn of_member<'a>(&self, recorded: Recorded<'a>) -> Option<(Source<'a>, Event<'a>)> {
        use Event::{Back, Closed, NameConflict, NewEpoch, Silent};
        let Recorded::Event(event) = recorded else { return None };
        let (NewEpoch(it)
        | Closed(it)
        | Silent(it)
        | Back(it)
        | NameConflict(it)
        | Event::Retired(Retired { source: it, .. })) = event
        else {
            return None;
        };
        let publisher = feed_of(it.publisher)?;
        Some((Source { publisher, epoch: *self.0.get(publisher)? }, event))
    }

    /// Moves a feed's line to its one epoch. A member's loss is recorded only if no other stood in, so it is the feed's.
    pub fn as_played<'a>(&self, mut recorded: Recorded<'a>, room: &'a mut Option<StateLine>) -> Recorded<'a> {
        let Some(Source { publisher, .. }) = recorded.source() else { return recorded };
        let of_loss = feed_of(publisher).filter(|_| matches!(recorded, Recorded::Event(Event::Loss(_))));
        let mut names = [publisher].into_iter().chain(of_loss);
        let Some(feed) = names.find_map(|publisher| Some(Source { publisher, epoch: *self.0.get(publisher)? })) else {
            return recorded;
        };
        match &mut recorded {
            Recorded::Event(Event::Message(it)) => it.source = feed,
            Recorded::Event(Event::Loss(it)) => it.source = feed,
            Recorded::Event(Event::Retired(it)) => it.source = feed,
            Recorded::Event(
                Event::NewEpoch(it) | Event::Closed(it) | Event::Silent(it) | Event::Back(it) | Event::NameConflict(it),
            ) => *it = feed,
            Recorded::Event(_) => {}
            Recorded::State(line) => *line = room.insert(line.in_epoch(feed.epoch)),
        }
        recorded
    }
}
