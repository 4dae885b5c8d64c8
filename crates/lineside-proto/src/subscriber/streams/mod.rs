//! Order and notices, which are the first two promises.
//!
//! Each `stream` of an epoch's `set` keeps early records in a `reorder_buffer`, out of one `hold` for the whole
//! subscriber, and puts messages and losses in the `inbox`. The `locator` asks where `subscriptions` begin, and
//! `snapshots` which messages make up a topic's state. What lies outside a topic's `bounds` is among the stream's `skips`.
//! `unsubscribing` lets a topic go at once, and names what it was still owed. `withdrawal` takes back what waits of it.
//! A stream that lags by over a window is named as `overdue`. `listings` say until when each stream's end is known.
//! `names` follows the publisher's catalog. A retired topic has its place among a stream's `endings`, and leaves by `turnover`.
//! The streams of a feed's members pass through a `merge` on their way, and begin where that says, by `placing`.

mod assembly;
mod authors;
mod bounds;
mod chunk;
mod deadline;
mod early_starts;
mod edge;
mod ended_silences;
mod endings;
mod epoch_notices;
mod expiry;
mod forgotten;
mod heads;
mod hold;
mod inbox;
mod lateness;
mod listings;
mod locator;
mod merge;
mod name_table;
mod nameless;
mod names;
mod overdue;
mod placing;
mod promotion;
mod refusals;
mod reorder_buffer;
mod set;
mod sieve;
mod sink;
mod skips;
mod snapshots;
mod spent;
mod stalls;
mod stream;
mod subscriptions;
mod survey;
mod too_old;
mod turnover;
mod unsubscribing;
mod verdicts;
mod withdrawal;

pub(super) use self::authors::{Author, Authors, Names};
pub(super) use self::bounds::Clocks;
pub(super) use self::chunk::{Chunk, Entries, QueuedEvent, Scope};
pub(super) use self::edge::{EdgeForecast, Uptimes};
pub(super) use self::epoch_notices::EpochNotices;
pub(super) use self::expiry::Expiry;
pub(super) use self::forgotten::{Forgotten, Remains};
pub(super) use self::heads::Screen;
pub(super) use self::hold::Hold;
pub(super) use self::inbox::Inbox;
pub(super) use self::locator::Locator;
pub(super) use self::merge::{Feed, Member, Merger, Output, Reader, Vitals};
pub(super) use self::name_table::{NameTable, TopicNames, desk_time};
pub(super) use self::promotion::Promotion;
pub(super) use self::set::{Streams, gone_by};
pub(super) use self::sink::Sink;
pub(super) use self::snapshots::SnapshotRequests;
pub(super) use self::stalls::Stalls;
pub(super) use self::stream::{Interest, Stream};
pub(super) use self::subscriptions::{Ended, GRACE, JoinPoint, OWED_UNTIL, Subscriptions};
pub(super) use self::survey::Survey;
pub(super) use self::too_old::TooOld;
pub(super) use self::withdrawal::withdraw_forgotten;
