//! The calls of a publisher that promises signs of life, or is one member of a feed.

use std::time::Duration;

use lineside_proto::{self as proto, TopicId};

use super::Publisher;
use super::engine::IfBusy;
use super::item::Item;
use crate::Result;

/// What a publisher promises, for [`Publisher::open_as`]. By default it promises nothing, and looks live while its process is.
///
/// ```no_run
/// use lineside::{Config, Publisher, Role};
///
/// let role = Role::member("a", std::time::Duration::from_millis(500));
/// let publisher = Publisher::open_as(&Config::load()?, "interlocking", role)?;
/// let alarms = publisher.declare("alarm.north")?;
/// publisher.numbered(17).publish(alarms, b"points failed")?;
/// // Whenever the source has nothing more to give:
/// publisher.alive()?;
/// # Ok::<(), lineside::Error>(())
/// ```
#[derive(Debug, Clone, Copy, Default)]
pub struct Role<'a> {
    member: Option<&'a str>,
    alive_within: Option<Duration>,
}

/// A member's next message or change, with the number that every member gives it. Each call is as [`Publisher`]'s own.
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
    /// It must be level with its source at least every `alive_within`, and [say so](Publisher::alive). Publishing does
    /// not count, since that may be of a backlog.
    pub fn member(member: &'a str, alive_within: Duration) -> Self {
        Self { member: Some(member), alive_within: Some(alive_within) }
    }

    /// For bindings, in which either may be left out.
    #[doc(hidden)]
    pub fn new(member: Option<&'a str>, alive_within: Option<Duration>) -> Result<Self> {
        if member.is_some() && alive_within.is_none() {
            return Err(
                proto::Error::BadSetting { setting: "alive_within", limit: "set for a member of a feed" }.into()
            );
        }
        Ok(Self { member, alive_within })
    }

    pub(super) fn name_in(self, feed: &str) -> Result<String, proto::Error> {
        self.member.map_or_else(|| Ok(feed.to_owned()), |member| proto::member::name(feed, member))
    }

    pub(super) fn pledge(self, protocol: &mut proto::Publisher) -> Result<(), proto::Error> {
        self.alive_within.map_or(Ok(()), |time| protocol.pledge(time, self.member.is_some()))
    }
}

impl Publisher {
    /// For a member of a feed. On each topic numbers are above 0 and must rise, and those of messages by one: desks are told that any
    /// which no member publishes are lost. State that is loaded before [`mark_complete`](Self::mark_complete) may all
    /// have the number of the last change that it shows.
    #[inline]
    pub fn numbered(&self, number: u64) -> Numbered<'_> {
        Numbered { publisher: self, number }
    }

    /// Says that the application is running, and has published all that its source has given it. Call it from the
    /// thread that reads the source, or it proves nothing. It does nothing unless the [`Role`] makes that promise.
    pub fn alive(&self) -> Result<()> {
        self.engine()?.check()?;
        self.engine()?.change(|protocol, _, now| {
            protocol.note_alive(now);
            Ok(())
        })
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

    #[inline]
    fn send(self, topic: TopicId, item: Item<'_>, if_busy: IfBusy) -> Result<()> {
        self.publisher.engine()?.publish(topic, Item { number: Some(self.number), ..item }, if_busy).map(drop)
    }
}
