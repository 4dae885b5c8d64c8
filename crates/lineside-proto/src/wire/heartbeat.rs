//! A publisher's description of itself, and of how far each of its streams has got.
//!
//! Times are *uptimes*: time since the epoch began, on the publisher's monotonic clock.

use std::net::Ipv4Addr;
use std::time::Duration;

use super::{
    Digest, Field, Foreigner, Forwarded, LastEnd, Layout, LingerStep, List, Malformed, Opening, Pledge, Quote, Reader,
    Sighting, Speed, StateSummary, Tag, Turnover, Writer, layout,
};
use crate::settings::HEARTBEAT_INTERVAL;
use crate::{Group, StreamId};

layout! {
    /// Sent to the control group for as long as the publisher lives, so that discovery never fades.
    pub struct Heartbeat<'a> {
        /// The hash of the bus's name.
        pub bus: Tag,
        /// The publisher's name.
        pub name: &'a str,
        /// When this was sent.
        pub uptime: Duration,
        /// How long the oldest message that no `newest` counts yet has waited, or zero. All older ones are counted.
        pub unsent_for: Duration,
        /// How long messages stay repairable.
        pub window: Duration,
        /// How many items its catalog has: one for each topic that it has declared, and one for each retirement.
        pub topics: u32,
        /// Its setting of `groups`, which all should share.
        pub groups: u16,
        /// Its setting of `ttl`.
        pub ttl: u16,
        /// The stream that the list begins with. A long list is spread over several heartbeats.
        pub first_stream: StreamId,
        /// Consecutive streams.
        pub streams: List<'a, StreamState>,
    }
    sections {
        /// Present from its close on, even while it is still sending: an uptime at which it was open, and after which it
        /// published nothing.
        1 => pub closed_at: Option<Duration>,
        /// Present once the publisher has closed and sent everything: how much longer it will answer.
        2 => pub leaving_in: Option<Duration>,
        /// Present if it keeps state.
        3 => pub state: Option<StateSummary>,
        /// Present once it has retired a topic.
        4 => pub turnover: Option<Turnover>,
        /// Present if its application has promised signs of life.
        5 => pub pledge: Option<Pledge>,
        /// Present while messages that were first sent late are repairable beyond `window` from their publication: by how much.
        6 => pub sent_late_by: Option<Duration>,
        /// Present in the first heartbeat after its process was held up: how long it is since the one before.
        7 => pub stopped_for: Option<Duration>,
        /// Its wall clock at its birth, since 1970. It only orders births that are too
        /// close for the subscriber's clock. With no key it is present once a second, and after the close.
        8 => pub born_on: Option<Duration>,
        /// Present under a key, and otherwise once a second and after the close, if its host says. It has no room beside a `foreigner`.
        9 => pub boot: Option<Boot>,
        /// Present while it hears a publisher of another wire format, which a desk without multicast would not.
        10 => pub foreigner: Option<Foreigner<'a>>,
        /// Another life that it hears, by multicast or not. Each heartbeat names the next.
        11 => pub sighting: Option<Sighting<'a>>,
        /// Present once it has seen another life end.
        12 => pub last_end: Option<LastEnd<'a>>,
        /// Present while it hears other lives that have answered it and have topics of state: how many.
        13 => pub keepers: Option<u16>,
        /// The host of another publisher that it has just heard. Each heartbeat names the next.
        14 => pub neighbour: Option<Ipv4Addr>,
        /// Present in a greeting that names a `neighbour`: the uptime of the publisher that was heard there.
        15 => pub neighbour_uptime: Option<Duration>,
        /// The mean size of its messages.
        16 => pub message_bytes: u32,
        /// The longest that a message now waits for its packet to fill.
        17 => pub linger: Duration,
        /// About how many desks follow it or are trying to.
        18 => pub audience: u16,
        /// The median of the loss that its subscribers report.
        19 => pub typical_loss_ppm: u32,
        /// How many desks are fetching from it.
        20 => pub askers: u16,
        /// How many of those are sent replays, and so divide their speeds between them.
        21 => pub replayed: u16,
        /// That of its shadows, or 0 if they are not in use.
        22 => pub shadow_speed: Speed,
        /// How long its packets wait to fill, since desks are short of CPU or some link has little room.
        23 => pub linger_step: LingerStep,
        /// Some of its lanes have been merged, and bring their listeners more that they do not want.
        24 => pub is_merged: bool,
        /// The application flushes what it publishes, so subscribers should not let it wait either.
        25 => pub is_hurried: bool,
        /// Present if it has promised that each of its topics will match one of these patterns, which have a space between them.
        26 => pub scope: Option<&'a str>,
        /// The same for the life in `sighting`.
        27 => pub sighting_scope: Option<&'a str>,
        /// How many other lives on its own host have answered it, and are open. Some may have ports that nobody knocks at.
        28 => pub others_on_host: u16,
        /// It keeps a history, and serves that by TCP on the port of its unicast socket.
        29 => pub keeps_history: bool,
        /// About the longest that requests have lately waited for it. Subscribers leave twice this before a repeat.
        30 => pub request_delay: Duration,
        /// More reports are coming than it wants. Subscribers hold each back for a random part of this.
        31 => pub report_delay: Duration,
        /// The same for reports whose verdict is not `Content`, which have a rate of their own.
        32 => pub complaint_delay: Duration,
        /// Present in a beat that has no list: how far the streams have got.
        40 => pub digest: Option<Digest<'a>>,
        /// It may leave out every other beat, and asks for its heartbeats to be forwarded.
        41 => pub skips_beats: bool,
        /// The latest heartbeats of other publishers that skip beats.
        42 => pub forwarded: List<'a, Forwarded<'a>>,
        /// Present in its first seconds on a bus of many publishers.
        44 => pub opening: Option<Opening>,
        /// Heartbeats that it has heard, if its opening has a crowd. Each heartbeat has the next few.
        45 => pub quotes: List<'a, Quote>,
        /// It has lately had to wait for a core, so its packets may leave well after the time that they state.
        50 => pub is_stalling: bool,
        /// Many of its subscribers say that their paths keep stalling, and its lanes will mend all that those lose.
        51 => pub has_stalled_crowd: bool,
        /// Present with `skips_beats`, while most of its subscribers are short of CPU: it may leave out the next two beats.
        55 => pub skips_two_beats: bool,
    }
}

layout! {
    /// A birth, by a clock that nobody can set: the time since the host booted.
    #[derive(Copy)]
    pub struct Boot {
        /// The same for all processes that share that clock.
        pub id: Tag,
        /// Its reading.
        pub born_after: Duration,
    }
}

impl Heartbeat<'_> {
    /// How many of its topics are neither retired nor of snapshots.
    pub fn live_topics(&self) -> u32 {
        self.turnover.map_or(self.topics.saturating_sub(self.state_topics()), |it| it.live_topics)
    }

    /// How many of those keep state.
    pub fn state_topics(&self) -> u32 {
        self.state.map_or(0, |state| state.snapshot_topics)
    }

    /// Whether it publishes no more, so that another life may have taken its name.
    pub fn has_closed(&self) -> bool {
        self.closed_at.is_some() || self.leaving_in.is_some()
    }

    /// How much longer than usual the wait for the next heartbeat may be.
    pub fn extra_interval(&self) -> Duration {
        HEARTBEAT_INTERVAL * (u32::from(self.skips_beats) + u32::from(self.skips_two_beats))
    }

    /// If it is from a member of a feed: the run, and what the member has read of it.
    pub fn member_pledge(&self) -> Option<(u64, lineside_merge::Pledge)> {
        let Pledge { alive_until, member, .. } = self.pledge?;
        member.map(|account| (account.run, account.to_pledge(self.uptime, alive_until)))
    }

    /// Whether its publisher's multicast can cross a router.
    pub fn is_routed(&self) -> bool {
        self.ttl > 1
    }

    /// Leaves out sections until the packet fits in `room` bytes. Only the longest names, in a greeting or in the shortest
    /// datagrams, call for this. Forwarded heartbeats go first, then the opening, which only saves requests, then scopes, which can only add to a doubt, then tuning hints, and then news of other publishers that later heartbeats repeat.
    /// A member's older spans go last.
    #[must_use]
    pub fn within(mut self, room: usize) -> Self {
        let cuts: [fn(&mut Self); 9] = [
            |it| it.forwarded = List::default(),
            |it| (it.opening, it.quotes) = Default::default(),
            |it| it.sighting_scope = None,
            |it| it.scope = None,
            |it| (it.typical_loss_ppm, it.message_bytes, it.linger) = Default::default(),
            |it| (it.audience, it.askers, it.replayed, it.shadow_speed) = Default::default(),
            |it| (it.request_delay, it.report_delay, it.complaint_delay) = Default::default(),
            |it| it.neighbour = None,
            |it| it.sighting = None,
        ];
        for cut in cuts {
            if self.encoded_len() <= room {
                break;
            }
            cut(&mut self);
        }
        while self.encoded_len() > room
            && let Some(Pledge { member: Some(account), .. }) = &mut self.pledge
            && account.spans.shed_oldest()
        {}
        self
    }
}

impl Field<'_> for Ipv4Addr {
    fn read(reader: &mut Reader<'_>) -> Result<Self, Malformed> {
        <[u8; 4]>::try_from(reader.take(4)?).map(Self::from).map_err(|_| Malformed::Truncated)
    }

    fn write(&self, writer: &mut Writer<'_>) {
        writer.put_bytes(&self.octets());
    }
}

layout! {
    /// How far a stream has got, and where to hear it.
    pub struct StreamState {
        /// The number of the last message put on a lane, or 0.
        pub newest: u64,
        /// How many messages, ending with that one, are still within the window.
        pub repairable: u64,
        /// Its lane, or the control group while its publisher has yet to choose one.
        pub route: Group,
        /// Where it is about to be sent instead.
        pub next_route: Option<Group>,
        /// Where it is sent to subscribers that catch up together.
        pub shadow: Group,
    }
}

impl StreamState {
    /// The longest that one can be: two numbers, three groups and a flag.
    pub(crate) const MAX_BYTES: usize = 2 * 9 + 3 * 3 + 1;
}
