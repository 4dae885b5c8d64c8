//! How far a desk has come with one epoch: whether it has greeted it, and the requests that wait for its token.

use std::time::Duration;

use crate::settings::OPENING;
use crate::subscriber::desk::Desk;
use crate::wire::{Heartbeat, Opening};
use crate::{Instant, Transmit};

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum FirstHello {
    /// The epoch is young, and the desk has yet to decide whether to greet it.
    Undecided,
    /// The desk waits for a quote or for its turn. The hello would otherwise have gone then.
    Held { due_at: Instant },
    /// It has gone, or is about to.
    Released,
    /// A quote has made it needless.
    Waived,
}

#[derive(Debug)]
pub(super) struct Introduction {
    pub first_hello: FirstHello,
    /// As of its latest heartbeat.
    pub opening: Option<Opening>,
    /// Its welcome has told of a crowd.
    pub has_welcomed_a_crowd: bool,
    /// The uptime of the first heartbeat that was heard.
    pub first_uptime: Duration,
    /// The desk then knew of a crowd, and had yet to greet anyone.
    pub is_latecomer: bool,
    /// The desk was not sure then that it would need a token.
    pub may_spare_requests: bool,
    /// Requests that were written before there was a token, oldest first.
    pub waiting: Vec<(Transmit, Box<[u8]>)>,
}

impl Introduction {
    /// For the epoch of this first heartbeat. It is greeted at once if the desk is sure to need its token.
    pub fn new(beat: &Heartbeat<'_>, desk: &Desk) -> Self {
        let could_open = beat.uptime < OPENING && !beat.is_routed() && !beat.has_closed();
        // It must then ask where its subscriptions begin.
        let uptime_at_start = beat.uptime.saturating_sub(desk.came_at - desk.started_at);
        let has_missed_messages = beat.opening.is_some_and(|it| it.quiet_until + beat.unsent_for < uptime_at_start);
        let needs_token = has_missed_messages
            || desk.has_two_lans
            || (desk.reads_histories && beat.keeps_history)
            || desk.guard.needs_addresses()
            || beat.pledge.is_some_and(|it| it.member.is_some())
            || (desk.has_watcher && beat.state.is_some());
        let may_spare_requests = could_open && !needs_token;
        let first_hello = if may_spare_requests { FirstHello::Undecided } else { FirstHello::Released };
        Self {
            first_hello,
            opening: None,
            has_welcomed_a_crowd: false,
            first_uptime: beat.uptime,
            may_spare_requests,
            is_latecomer: false,
            waiting: Vec::new(),
        }
    }
}

/// What a quote proves of the heartbeat that has it.
#[derive(Debug, Clone, Copy)]
pub(in crate::subscriber) struct Voucher {
    /// A time of ours.
    pub written_after: Instant,
    pub uptime: Duration,
    /// To the publisher that was quoted. It stands in until there is one to the sender.
    pub round_trip: Duration,
}
