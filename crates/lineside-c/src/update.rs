//! What a watcher and a live map tell of keyed state. It is lent to a handler, so later versions can add fields.

use std::ffi::{c_char, c_void};

use bus::{Lapse, Origin};

use crate::event::{
    Cause, LINESIDE_CAUSE_EXPIRED, LINESIDE_CAUSE_NONE, LINESIDE_CAUSE_PUBLISHER_GONE, LINESIDE_CAUSE_RETIRED, Text,
    cause_of, nanos,
};

/// What an update says. Later versions add kinds, so pass over any that you do not know.
pub type UpdateKind = u32;
/// `key` has `value`. `seq` is the change's number, or 0 if this is one step of several to a whole state.
pub const LINESIDE_PUT: UpdateKind = 1;
/// `key` is gone. `seq` is as for a put.
pub const LINESIDE_DELETE: UpdateKind = 2;
/// The stream's updates add up to exactly what its publisher had after change `seq`. Each numbered one keeps it so.
pub const LINESIDE_IN_STEP: UpdateKind = 3;
/// Changes were missed, for the reason in `cause`. The differences will follow, and then LINESIDE_IN_STEP.
pub const LINESIDE_OUT_OF_DATE: UpdateKind = 4;
/// The stream is no more, and its keys have been deleted.
pub const LINESIDE_REMOVED: UpdateKind = 5;
/// The stream cannot be shown to be within `behind_after` of the present.
pub const LINESIDE_STALE: UpdateKind = 6;
/// It can again. Every stream begins so.
pub const LINESIDE_FRESH: UpdateKind = 7;
/// Every stream of the watch is in step, and `publishers` are all that it covers.
pub const LINESIDE_SYNCED: UpdateKind = 8;
/// That no longer holds.
pub const LINESIDE_UNSYNCED: UpdateKind = 9;
/// `publisher`, which the watch may need, speaks another wire format, so none of its keys can be had.
pub const LINESIDE_UNREADABLE: UpdateKind = 10;
/// `publisher`, a member of one of the watch's feeds, is no longer live. Another is.
pub const LINESIDE_MEMBER_LOST: UpdateKind = 11;
/// A member of that name is live again.
pub const LINESIDE_MEMBER_BACK: UpdateKind = 12;
/// After change `seq`, the member `publisher` had other keys on `topic` than another member.
pub const LINESIDE_MEMBER_DIFFERS: UpdateKind = 13;
/// `publishers_file` does not let `publisher`, at `host`, publish `topic`. It is told once.
pub const LINESIDE_OFFENDER: UpdateKind = 14;
/// The LAN of `interface_name` no longer joins this desk and `publisher` well, for the reason in `cause`.
pub const LINESIDE_LAN_DOWN: UpdateKind = 15;
/// That path works again.
pub const LINESIDE_LAN_UP: UpdateKind = 16;

/// The next thing to do to a picture of the state. File keys under `publisher` and `topic`, not under `epoch`: after a
/// restart you are told only the differences. Fields that do not apply are zero or empty; no pointer is NULL.
#[repr(C)]
pub struct Update {
    pub kind: UpdateKind,
    pub cause: Cause,
    pub watch_id: u64,
    pub publisher: Text,
    pub epoch: u64,
    pub topic: Text,
    pub key: Text,
    pub value: *const u8,
    pub value_size: usize,
    pub seq: u64,
    pub publishers: *const Text,
    pub publisher_count: usize,
    pub host: Text,
    pub interface_name: Text,
}

/// The update, and what it points to, last until the handler returns.
pub type UpdateHandler = Option<unsafe extern "C" fn(context: *mut c_void, update: *const Update)>;

/// How far a watch can be trusted at this moment.
#[repr(C)]
pub struct WatchStatus {
    /// As between LINESIDE_SYNCED and LINESIDE_UNSYNCED.
    pub is_complete: bool,
    /// No stream of it lags by `behind_after` or more.
    pub is_fresh: bool,
    pub lag_ns: u64,
    /// The publishers that keep it from being complete, with spaces between. It ends in a zero, and may be cut short.
    pub waiting_for: [c_char; 256],
}

/// `handler` must be safe to call with `context`.
pub(crate) unsafe fn tell<'a>(
    updates: impl Iterator<Item = bus::Update<'a>>,
    handler: unsafe extern "C" fn(*mut c_void, *const Update),
    context: *mut c_void,
) {
    let mut names = Vec::new();
    for update in updates {
        if let Some(update) = Update::of(update, &mut names) {
            // SAFETY: the caller vouches for it.
            unsafe { handler(context, &update) };
        }
    }
}

impl Update {
    /// It may point into `names`.
    fn of(update: bus::Update<'_>, names: &mut Vec<Text>) -> Option<Self> {
        let number = |seq: Option<bus::Seq>| seq.map_or(0, |seq| seq.0);
        Some(match update {
            bus::Update::Put { origin, key, value, seq } => Self {
                key: key.into(),
                value: value.as_ptr(),
                value_size: value.len(),
                seq: number(seq),
                ..Self::about(LINESIDE_PUT, origin)
            },
            bus::Update::Delete { origin, key, seq } => {
                Self { key: key.into(), seq: number(seq), ..Self::about(LINESIDE_DELETE, origin) }
            }
            bus::Update::InStep { origin, seq } => Self { seq: seq.0, ..Self::about(LINESIDE_IN_STEP, origin) },
            bus::Update::OutOfDate { origin, cause } => Self {
                cause: match cause {
                    Lapse::Loss => LINESIDE_CAUSE_EXPIRED,
                    Lapse::Retired => LINESIDE_CAUSE_RETIRED,
                    Lapse::EpochEnded => LINESIDE_CAUSE_PUBLISHER_GONE,
                    _ => LINESIDE_CAUSE_NONE,
                },
                ..Self::about(LINESIDE_OUT_OF_DATE, origin)
            },
            bus::Update::Removed { origin } => Self::about(LINESIDE_REMOVED, origin),
            bus::Update::Stale { origin } => Self::about(LINESIDE_STALE, origin),
            bus::Update::Fresh { origin } => Self::about(LINESIDE_FRESH, origin),
            bus::Update::Synced { watch, publishers } => {
                *names = publishers.iter().map(|name| name.as_str().into()).collect();
                Self { publishers: names.as_ptr(), publisher_count: names.len(), ..Self::bare(LINESIDE_SYNCED, watch) }
            }
            bus::Update::MemberLost { watch, member } => {
                Self { publisher: member.into(), ..Self::bare(LINESIDE_MEMBER_LOST, watch) }
            }
            bus::Update::MemberBack { watch, member } => {
                Self { publisher: member.into(), ..Self::bare(LINESIDE_MEMBER_BACK, watch) }
            }
            bus::Update::MemberDiffers { watch, member, topic, seq } => Self {
                publisher: member.into(),
                topic: topic.into(),
                seq: seq.0,
                ..Self::bare(LINESIDE_MEMBER_DIFFERS, watch)
            },
            bus::Update::Offender { watch, publisher, host, topic } => Self {
                publisher: publisher.into(),
                host: host.into(),
                topic: topic.into(),
                ..Self::bare(LINESIDE_OFFENDER, watch)
            },
            bus::Update::LanDown { watch, publisher, interface, fault } => Self {
                publisher: publisher.into(),
                interface_name: interface.into(),
                cause: cause_of(fault),
                ..Self::bare(LINESIDE_LAN_DOWN, watch)
            },
            bus::Update::LanUp { watch, publisher, interface } => Self {
                publisher: publisher.into(),
                interface_name: interface.into(),
                ..Self::bare(LINESIDE_LAN_UP, watch)
            },
            bus::Update::Unsynced { watch } => Self::bare(LINESIDE_UNSYNCED, watch),
            bus::Update::Unreadable { watch, publisher } => {
                Self { publisher: publisher.into(), ..Self::bare(LINESIDE_UNREADABLE, watch) }
            }
            _ => return None,
        })
    }

    fn about(kind: UpdateKind, Origin { watch, publisher, epoch, topic }: Origin<'_>) -> Self {
        Self { publisher: publisher.into(), epoch: epoch.0, topic: topic.into(), ..Self::bare(kind, watch) }
    }

    fn bare(kind: UpdateKind, watch: bus::WatchId) -> Self {
        let nothing = || Text { data: c"".as_ptr(), size: 0 };
        Self {
            kind,
            cause: LINESIDE_CAUSE_NONE,
            watch_id: watch.0,
            publisher: nothing(),
            epoch: 0,
            topic: nothing(),
            key: nothing(),
            value: c"".as_ptr().cast(),
            value_size: 0,
            seq: 0,
            publishers: std::ptr::dangling(),
            publisher_count: 0,
            host: nothing(),
            interface_name: nothing(),
        }
    }
}

impl From<bus::Status> for WatchStatus {
    fn from(status: bus::Status) -> Self {
        let mut waiting_for = [0; 256];
        let names = status.waiting_for.join(" ");
        waiting_for[..255].iter_mut().zip(names.bytes()).for_each(|(place, byte)| *place = byte as c_char);
        Self { is_complete: status.is_complete, is_fresh: status.is_fresh, lag_ns: nanos(status.lag), waiting_for }
    }
}
