//! The calls of a publisher that promises signs of life, or is one member of a feed.

use std::time::Duration;

use lineside_proto::{self as proto, TopicId};

use super::Publisher;
use super::engine::IfBusy;
use super::item::Item;
use crate::Result;

const NEEDS_RUN: &str = "given to open a member of a feed, whose numbers are now one sequence for all its topics. \
                         docs/availability.md says how to choose it";

/// What a publisher promises, for [`Publisher::open_as`]. By default it promises nothing, and looks live while its process is.
///
/// ```no_run
/// use lineside::{Config, Publisher, Role};
///
/// let role = Role::member("a", 1, std::time::Duration::from_millis(500));
/// let publisher = Publisher::open_as(&Config::load()?, "interlocking", role)?;
/// let alarms = publisher.declare("alarm.north")?;
/// publisher.numbered(17).publish(alarms, b"points failed")?;
/// // Whenever the source has nothing more to give:
/// publisher.alive()?;
/// # Ok::<(), lineside::Error>(())
/// ```
#[derive(Debug, Clone, Copy, Default)]
pub struct Role<'a> {
    /// Its name, and its run.
    member: Option<(&'a str, u64)>,
    alive_within: Option<Duration>,
}

/// A member's next message, change or retirement, with the number that every member gives it. Each call is as [`Publisher`]'s own.
#[derive(Clone, Copy)]
#[must_use = "nothing is published yet"]
pub struct Numbered<'a> {
    publisher: &'a Publisher,
    number: u64,
}

impl<'a> Role<'a> {
    /// The application will publish, or [say that it is alive](Publisher::alive), at least so often: from 100 ms to a day.
    /// Its topics are stale whenever it has not.
    pub fn alive_within(time: Duration) -> Self {
        Self { member: None, alive_within: Some(time) }
    }

    /// One of several publishers of the same source, which desks see as one. It [numbers](Publisher::numbered) all that it
    /// publishes. Its own name on the bus is the feed's, a `/` and `member`.
    ///
    /// `run` is at least 1, and is the same at all members. It must rise whenever the source's numbers begin again, its
    /// log is rewritten, or the program changes what it publishes.
    ///
    /// It must be level with its source at least every `alive_within`, and [say so](Publisher::alive). Publishing does
    /// not count, since that may be of a backlog.
    pub fn member(member: &'a str, run: u64, alive_within: Duration) -> Self {
        Self { member: Some((member, run)), alive_within: Some(alive_within) }
    }

    /// For bindings, in which any may be left out.
    #[doc(hidden)]
    pub fn new(member: Option<&'a str>, run: Option<u64>, alive_within: Option<Duration>) -> Result<Self> {
        let (setting, limit) = match (member, run, alive_within) {
            (Some(_), None, _) => ("run", NEEDS_RUN),
            (Some(_), _, None) => ("alive_within", "set for a member of a feed"),
            (None, Some(_), _) => ("member", "set, if `run` is"),
            _ => return Ok(Self { member: member.zip(run), alive_within }),
        };
        Err(proto::Error::BadSetting { setting, limit }.into())
    }

    pub(super) fn name_in(self, feed: &str) -> Result<String, proto::Error> {
        self.member.map_or_else(|| Ok(feed.to_owned()), |(member, _)| proto::member::name(feed, member))
    }

    pub(super) fn pledge(self, protocol: &mut proto::Publisher) -> Result<(), proto::Error> {
        match (self.member, self.alive_within) {
            (_, None) => Ok(()),
            (None, Some(time)) => protocol.pledge(time),
            (Some((_, run)), Some(time)) => protocol.join_feed(run, time),
        }
    }
}

impl Publisher {
    /// For a member of a feed. The number is the event's place in the source: one sequence for all the feed's topics, from 1
    /// to below 2^63. If it does not follow the last, this member has missed those between, unless
    /// [`skip_to`](Self::skip_to) has said that they were unused. A member that keeps state may miss none.
    ///
    /// Changes before [`mark_complete`](Self::mark_complete) load the state. They all have one number: that of the last
    /// event that the state reflects, or 0.
    #[inline]
    pub fn numbered(&self, number: u64) -> Numbered<'_> {
        Numbered { publisher: self, number }
    }

    /// For a member: the source has nothing to publish from the last number up to and including this one.
    pub fn skip_to(&self, number: u64) -> Result<()> {
        self.engine()?.skip_to(number)
    }

    /// For a member: it reads on from the event after this number, and knows nothing of any that it has passed over. Call
    /// it at the start, since a member vouches for nothing until it has a position. Its first number also gives it one.
    pub fn resume_after(&self, number: u64) -> Result<()> {
        self.engine()?.change(|protocol, _, now| protocol.resume_after(now, number))
    }

    /// For a member: its run has no more events, so desks get `Closed` and can go on to the next run. Close it afterwards.
    /// A close alone says only that this member is leaving.
    pub fn finish(&self) -> Result<()> {
        self.engine()?.change(|protocol, _, now| protocol.finish(now))
    }

    /// Says that the application is running, and has published all that its source has given it. Call it from the
    /// thread that reads the source, or it proves nothing. It does nothing unless the [`Role`] makes that promise.
    pub fn alive(&self) -> Result<()> {
        self.engine()?.note_alive()
    }

    /// Makes its topics stale at once, until it next [says that it is alive](Self::alive) or, if it is no member,
    /// publishes. It fails unless the [`Role`] promises signs of life.
    pub fn source_gone(&self) -> Result<()> {
        self.engine()?.change(|protocol, _, now| protocol.note_source_gone(now))
    }
}

impl Numbered<'_> {
    /// As [`Publisher::publish`].
    pub fn publish(self, topic: TopicId, payload: &[u8]) -> Result<()> {
        self.send(topic, Item::message(payload), IfBusy::Wait)
    }

    /// As [`Publisher::try_publish`].
    pub fn try_publish(self, topic: TopicId, payload: &[u8]) -> Result<()> {
        self.send(topic, Item::message(payload), IfBusy::Fail)
    }

    /// As [`Publisher::put`].
    pub fn put(self, topic: TopicId, key: &str, value: &[u8]) -> Result<()> {
        self.send(topic, Item::change(key, Some(value)), IfBusy::Wait)
    }

    /// As [`Publisher::try_put`].
    pub fn try_put(self, topic: TopicId, key: &str, value: &[u8]) -> Result<()> {
        self.send(topic, Item::change(key, Some(value)), IfBusy::Fail)
    }

    /// As [`Publisher::delete`].
    pub fn delete(self, topic: TopicId, key: &str) -> Result<()> {
        self.send(topic, Item::change(key, None), IfBusy::Wait)
    }

    /// As [`Publisher::try_delete`].
    pub fn try_delete(self, topic: TopicId, key: &str) -> Result<()> {
        self.send(topic, Item::change(key, None), IfBusy::Fail)
    }

    /// As [`Publisher::retire`]. A retirement is an event of the source, so a member that has not yet declared the topic
    /// does that first.
    pub fn retire(self, topic: TopicId) -> Result<()> {
        self.publisher.engine()?.change_state(|keeper, protocol, intake, now| {
            keeper.retire_numbered(now, protocol, topic, self.number).map(|()| intake.retire(topic))
        })
    }

    #[inline]
    fn send(self, topic: TopicId, item: Item<'_>, if_busy: IfBusy) -> Result<()> {
        self.publisher.engine()?.publish(topic, Item { number: Some(self.number), ..item }, if_busy).map(drop)
    }
}
