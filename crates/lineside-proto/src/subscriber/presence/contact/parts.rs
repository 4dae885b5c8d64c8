//! The state of a line to one epoch, and the limits that its parts share.

use std::net::SocketAddrV4;
use std::time::Duration;

use rand::Rng;

use crate::Instant;
use crate::settings::NAMES_AGAIN_AT;
use crate::subscriber::presence::pace::Pace;
use crate::subscriber::presence::retry::Retry;
use crate::subscriber::presence::way_back::WayBack;
use crate::time::{ms, us};
use crate::wire::Tag;

pub(super) const REPORT_INTERVAL: Duration = ms(1000);

pub(super) const LONGEST_STAGGER: Duration = ms(8);

/// A welcome that took longer than this says too little about the present.
pub const STALE_AFTER: Duration = ms(1000);

/// A first answer that took longer may have been held up once, as by ARP. The next few hellos do not wait as long again.
pub const HELD_UP: Duration = ms(100);
pub(super) const HASTY_HELLOS: u32 = 6;

/// A longer delay is more likely a pause of our own, and over.
pub(super) const LONGEST_QUEUE: Duration = ms(30);

/// Our clock lacks `length` of the time between `after` and `before`.
#[derive(Debug, Clone, Copy)]
pub struct Freeze {
    pub after: Instant,
    pub before: Instant,
    pub length: Duration,
}

#[derive(Debug)]
pub struct Contact {
    /// Where requests go. Any heartbeat can claim an address, and only an answer proves it.
    pub address: SocketAddrV4,
    /// Where the last answer came from, or until then the heartbeat whose quotes were proof.
    pub answered_from: Option<SocketAddrV4>,
    /// On two LANs, where it has really been heard from while it was known by each of those.
    pub(super) aliases: Option<[SocketAddrV4; 2]>,
    pub(super) proven_aliases: Option<[SocketAddrV4; 2]>,
    pub has_two_lans: bool,
    /// The desk reads its history, so rewinds do not apply to it.
    pub has_past_elsewhere: bool,
    /// Present once the epoch has answered our nonce, which no straggler or recording can do. If it has only quoted one that has,
    /// this is [`Hello::VOUCHED`].
    pub(super) token: Option<Tag>,
    /// Present while the publisher has no need of our report: when the first is due.
    pub(super) first_report_at: Option<Instant>,
    pub(super) nonce: Tag,
    pub(super) hello: Retry,
    pub(super) report_interval: Duration,
    pub(super) calm_interval: Duration,
    /// What the last report has announced, and whether it was calm, so that the pause is taken.
    pub(super) pause: Duration,
    pub(super) is_pausing: bool,
    /// The publisher does something for us that lapses without a report each second.
    pub(super) must_keep_reporting: bool,
    /// The last report has said that the next will come by then.
    pub(super) expected_by: Instant,
    /// It has paused before.
    pub(super) has_settled: bool,
    pub(super) is_in_crowd: bool,
    /// The publisher has yet to be told who we are, or which lanes we hear.
    pub(super) owes_report: bool,
    /// A hello sent before this does not carry the latest news.
    pub(super) news_at: Instant,
    pub(super) has_news: bool,
    /// When the subscriber was last known to be reading.
    pub reviewed_at: Instant,
    /// All that came before this has been read.
    pub read_until: Instant,
    /// Every subscriber hears a publisher's news at the same moment, and each answers this much later.
    pub(super) stagger: Duration,
    pub(super) round_trip: Duration,
    /// The last sample alone, however long.
    pub last_trip: Duration,
    pub way_back: WayBack,
    pub pace: Pace,
    pub(super) samples: [Duration; 3],
    pub(super) has_one_sample: bool,
    /// How much longer the latest uptime took to come than the quickest.
    pub(super) delay: Duration,
    /// Whether that is more than a queue, or a wait in our own socket, explains.
    pub seems_frozen: bool,
    /// As in its latest heartbeat. Every wait that counts heartbeats is this much longer.
    pub extra_interval: Duration,
    /// The latest uptime that the publisher has stated, and when we heard it.
    pub(super) uptime: Duration,
    pub(super) heard_at: Instant,
    /// When the latest hello was sent whose answer took too long to be of other use, and when that answer came.
    pub(super) late_answer: (Instant, Instant),
    /// At this time of ours, the publisher's uptime was at least this.
    pub(super) clock: (Instant, Duration),
    /// That was last shown not to be too high at this time of ours.
    pub(super) checked_at: Instant,
    /// When the last packet that came on time was due. No stop that is long enough to be seen began before that.
    pub(super) ran_until: Instant,
    /// When our clock was last found to have stood still, and `clock` as it was before the first such time.
    pub(super) thaw: Option<(Instant, (Instant, Duration))>,
    /// The same, until the desk takes it for the sake of publishers that cannot show it.
    pub freeze: Option<Freeze>,
    /// The publisher's clock has been found to have stood still, so times of ours after this were turned into late uptimes.
    pub was_misled_after: Option<Instant>,
    /// The publisher's uptime was `.1` at some time no earlier than `.0` of ours.
    pub(super) proof: (Instant, Duration),
}

impl Contact {
    /// The time that its first heartbeat has waited since it `came_at` counts towards the stagger.
    pub fn new(now: Instant, came_at: Instant, address: SocketAddrV4, uptime: Duration, rng: &mut impl Rng) -> Self {
        let stagger = us(rng.random_range(0..LONGEST_STAGGER.as_micros() as u64));
        // A life that ends before it has answered is never told, and the young are the likeliest to crash.
        let greets_at = if uptime < NAMES_AGAIN_AT { now } else { now.max(came_at + stagger) };
        Self {
            address,
            answered_from: None,
            aliases: None,
            proven_aliases: None,
            has_two_lans: false,
            has_past_elsewhere: false,
            token: None,
            first_report_at: None,
            nonce: Tag(rng.random()),
            hello: Retry::at(greets_at),
            report_interval: REPORT_INTERVAL,
            calm_interval: REPORT_INTERVAL,
            pause: Duration::ZERO,
            is_pausing: false,
            must_keep_reporting: false,
            expected_by: Instant::NEVER,
            has_settled: false,
            is_in_crowd: false,
            owes_report: true,
            stagger,
            news_at: now,
            has_news: false,
            reviewed_at: now,
            read_until: now,
            round_trip: Duration::ZERO,
            last_trip: Duration::ZERO,
            way_back: WayBack::default(),
            pace: Pace::default(),
            samples: [STALE_AFTER; 3],
            has_one_sample: false,
            delay: Duration::ZERO,
            seems_frozen: false,
            extra_interval: Duration::ZERO,
            uptime: Duration::ZERO,
            heard_at: now,
            late_answer: Default::default(),
            clock: (now, Duration::ZERO),
            checked_at: now,
            ran_until: Instant::default(),
            thaw: None,
            freeze: None,
            was_misled_after: None,
            proof: (Instant::default(), Duration::ZERO),
        }
    }
}
