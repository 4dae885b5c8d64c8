//! Hellos and their welcomes, which prove that the epoch lives and bring its token.

use std::time::Duration;

use rand::Rng;

use super::parts::{Contact, HASTY_HELLOS, LONGEST_QUEUE, LONGEST_STAGGER, REPORT_INTERVAL, STALE_AFTER};
use crate::Instant;
use crate::subscriber::presence::retry::Retry;
use crate::time::ms;
use crate::wire::{Hello, List, Needs, Report, Tag, Welcome};

/// But the first still proves that the epoch lived, and without it a publisher that is slow to answer is never followed.
const FIRST_STALE_AFTER: Duration = ms(10_000);

/// Until there is a round trip to go by. A new publisher is greeted by all at once, so its answers may have to queue.
const FIRST_ANSWER_TIME: Duration = ms(5);

/// Two reviews.
const LONGEST_UNREAD: Duration = ms(50);

impl Contact {
    /// Present once the epoch is known to have been alive. It is of no use in a request until a hello has been answered.
    pub fn token(&self) -> Option<Tag> {
        self.token
    }

    /// Whether a hello has been answered.
    pub fn has_token(&self) -> bool {
        self.token.is_some_and(|it| it != Hello::VOUCHED)
    }

    pub fn is_only_vouched(&self) -> bool {
        self.token == Some(Hello::VOUCHED)
    }

    /// Its uptime was `proof.1` no earlier than `proof.0` of ours, as a quote shows.
    pub fn vouch(&mut self, now: Instant, proof: (Instant, Duration), round_trip: Duration) {
        self.check(now, proof.0, proof.1);
        if self.token.is_none() || proof.0 > self.time_of(proof.1) {
            self.proof = proof;
        }
        if self.token.is_none() {
            (self.token, self.answered_from, self.round_trip) = (Some(Hello::VOUCHED), Some(self.address), round_trip);
        }
    }

    pub fn greet_by(&mut self, at: Instant) {
        self.hello.request_by(at);
    }

    /// A request is waiting for it.
    pub fn need_token(&mut self, now: Instant) {
        self.owes_report = true;
        self.hello.request_by(now);
    }

    /// Whether it has answered a hello that was sent since this time.
    pub fn has_answered_since(&self, time: Instant) -> bool {
        self.has_token() && self.proof.0 >= time
    }

    pub fn is_first_hello_overdue(&self, now: Instant) -> bool {
        !self.has_token() && self.hello.is_overdue(now)
    }

    pub fn unanswered_hellos(&self) -> u32 {
        self.hello.attempts()
    }

    /// Says whether this answers one of our recent hellos.
    pub fn accept(&mut self, now: Instant, welcome: &Welcome, rng: &mut impl Rng) -> bool {
        let sent_at = Instant::from_nanos(welcome.stamp.0);
        // The time for which it may have lain in our own socket is not held against it.
        let stale_after = if self.has_token() { STALE_AFTER } else { FIRST_STALE_AFTER };
        if welcome.nonce != self.nonce || sent_at > now {
            return false;
        }
        // A wait in the publisher's own socket is no queue on the way there.
        self.way_back.hear_welcome(now, sent_at, welcome.uptime.saturating_sub(welcome.waited.unwrap_or_default()));
        if self.read_until - sent_at > stale_after {
            if sent_at > self.late_answer.0.max(self.heard_at) && now - sent_at <= FIRST_STALE_AFTER {
                self.late_answer = (sent_at, now);
            }
            return false;
        }
        self.notice_thaw(now, welcome.uptime);
        self.check(now, sent_at, welcome.uptime);
        // Queues only ever add to a round trip, so a short sample is believed at once and a long one when it recurs.
        // An answer that may have lain unread measures our own slowness, which would put off every retry.
        let has_waited = self.token.is_some() && now - self.reviewed_at > LONGEST_UNREAD;
        let sample = if has_waited { self.round_trip.min(now - sent_at) } else { now - sent_at };
        if self.token.is_none() && self.is_in_crowd {
            self.samples = [sample.min(STALE_AFTER); 3];
        }
        if !self.pause.is_zero() && self.token.is_some() && sent_at - self.proof.0 > REPORT_INTERVAL * 2 {
            // After a pause, the oldest says too little of the present path.
            self.samples[1] = self.samples[2].max(sample.min(STALE_AFTER));
        }
        self.samples = [self.samples[1], self.samples[2], sample.min(STALE_AFTER)];
        self.last_trip = sample;
        self.round_trip = self.samples.into_iter().fold(sample, Duration::min);
        self.has_one_sample = self.token.is_none();
        let jitter = if self.is_in_crowd || self.is_pausing { LONGEST_QUEUE } else { ms(1) };
        let is_unsettled = self.samples.iter().any(|&other| other > self.round_trip * 2 + jitter);
        // Only a hello with the right token counts as a report. One of a crowd first waits until it has interests to tell of.
        let is_unknown = self.token != Some(welcome.token) && (self.token.is_some() || !self.is_in_crowd);
        self.owes_report |= is_unknown;
        let must_report = is_unknown || sent_at < self.news_at;
        let interval = match self.way_back.is_rationed() {
            _ if self.reports_seldom() => self.report_interval.max(self.way_back.probe_interval()),
            true => self.way_back.probe_interval(),
            false if is_unsettled => (sample * 16).clamp(REPORT_INTERVAL / 4, REPORT_INTERVAL),
            // Desks that began together must not stay so.
            false if self.is_pausing && self.token.is_some() => {
                let least = if std::mem::replace(&mut self.has_settled, true) { 1.0 } else { 0.0 };
                REPORT_INTERVAL + self.pause.mul_f32(rng.random_range(least..=1.0))
            }
            false => REPORT_INTERVAL,
        };
        let pause = if must_report { Duration::ZERO } else { interval.mul_f32(rng.random_range(0.8..1.2)) };
        let next_at = self.first_report_at.unwrap_or(now + pause);
        self.owes_report &= self.first_report_at.is_none();
        (self.hello, self.answered_from) = (Retry::at(next_at), Some(self.address));
        self.proven_aliases = self.aliases;
        (self.token, self.nonce, self.proof) = (Some(welcome.token), Tag(rng.random()), (sent_at, welcome.uptime));
        true
    }

    /// As [`accept`](Self::accept), but takes only the token, and learns nothing of the clock or the path.
    pub fn accept_untimed(&mut self, now: Instant, welcome: &Welcome, rng: &mut impl Rng) -> bool {
        let is_ours = welcome.nonce == self.nonce;
        if is_ours {
            (self.token, self.nonce) = (Some(welcome.token), Tag(rng.random()));
            self.hello = Retry::at(now + REPORT_INTERVAL);
        }
        is_ours
    }

    /// A last hello that wants nothing, if the epoch has shown that it lives.
    pub fn farewell(&self) -> Option<Hello<'static>> {
        let (token, stamp, report) = (self.token?, Tag::default(), Report::default());
        Some(Hello {
            nonce: self.nonce,
            stamp,
            token,
            report,
            needs: Needs::default(),
            interests: &[],
            lanes: List::default(),
            cursors: None,
            awaited: None,
        })
    }

    pub fn hello<'a>(
        &mut self,
        now: Instant,
        report: Report,
        needs: Needs,
        interests: &'a [u8],
        loss: f64,
    ) -> Hello<'a> {
        (self.has_news, self.owes_report) = (false, false);
        if self.has_token() {
            (self.first_report_at, self.expected_by) = (None, now + REPORT_INTERVAL + report.pause);
        }
        let is_hasty = !self.has_token() || (self.was_slow_once() && self.hello.attempts() < HASTY_HELLOS);
        self.hello.sent(now, if is_hasty { FIRST_ANSWER_TIME } else { self.answer_time().max(self.samples[2]) });
        self.hello.put_off(
            now + self.way_back.queue()
                + self.way_back.spacing().mul_f64(0.5 + self.stagger.div_duration_f64(LONGEST_STAGGER)),
        );
        self.hello.put_off(now + self.pace.spacing_after(self.hello.attempts()));
        self.way_back.note_hello(now, loss);
        let (stamp, token) = (Tag(now.as_nanos()), self.token.unwrap_or_default());
        Hello {
            nonce: self.nonce,
            stamp,
            token,
            report,
            needs,
            interests,
            lanes: List::default(),
            cursors: None,
            awaited: None,
        }
    }
}
