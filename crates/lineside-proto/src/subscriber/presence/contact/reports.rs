//! When the next report to the publisher is due.

use std::time::Duration;

use super::clock::DRIFT;
use super::parts::{Contact, LONGEST_STAGGER, REPORT_INTERVAL};
use crate::Instant;
use crate::settings::MANY_PUBLISHERS;
use crate::subscriber::presence::ration::Urgency;
use crate::subscriber::presence::retry::Retry;
use crate::time::ms;
use crate::tuning::LEAST_FEED;

/// On a path that is short of room, all reports and their answers take this share of the feed, as in RTCP, unless that
/// would make them rarer than the third.
const REPORT_SHARE: f64 = 0.1;
const REPORT_BYTES: f64 = 300.0;
const LONGEST_REPORT_INTERVAL: Duration = ms(4000);

/// On such a path two of those may be lost.
const SELDOM_PAUSE: Duration = ms(11_500);

/// Calm desks pause between reports, so that a publisher gets only the first of these in a second, and a desk sends only the
/// second. In the longest pause the proof of a publisher's clock grows 15 ms looser.
const CALM_REPORTS: [u32; 2] = [50, 4];
const LONGEST_CALM_INTERVAL: Duration = ms(30_000);

impl Contact {
    /// The publisher needs no hello until then, unless there is trouble to report or something to ask for.
    pub fn put_off_first_report(&mut self, until: Instant) {
        (self.hello, self.first_report_at) = (Retry::at(until), Some(until));
        (self.owes_report, self.is_pausing) = (false, true);
    }

    pub fn is_unreported(&self) -> bool {
        self.first_report_at.is_some()
    }

    /// How long to put off what all subscribers would do at once, and is in no hurry.
    pub fn long_stagger(&self) -> Duration {
        self.stagger * 25
    }

    /// So many desks follow a feed of so many bytes a second, and ours follows so many publishers.
    pub fn pace_reports(&mut self, lacks_room: bool, (audience, publishers): (u16, u32), feed: f64) {
        let for_publisher = u32::from(audience) / CALM_REPORTS[0];
        let for_desk = if publishers as usize >= MANY_PUBLISHERS { publishers / CALM_REPORTS[1] } else { 1 };
        let intervals = for_publisher.max(for_desk);
        self.calm_interval = (REPORT_INTERVAL * intervals).min(LONGEST_CALM_INTERVAL);
        self.is_in_crowd = for_publisher > 1;
        let fair = Duration::from_secs_f64(f64::from(audience) * REPORT_BYTES / (feed.max(LEAST_FEED) * REPORT_SHARE));
        self.report_interval = if lacks_room { fair.min(LONGEST_REPORT_INTERVAL) } else { REPORT_INTERVAL };
    }

    /// For a report that is about to go: by how much the next may be later than usual.
    pub fn plan_pause(&mut self, is_calm: bool, must_keep_reporting: bool) -> Duration {
        self.is_pausing = is_calm && self.calm_interval > REPORT_INTERVAL;
        let for_room = if self.reports_seldom() { SELDOM_PAUSE } else { Duration::ZERO };
        let for_calm = if must_keep_reporting { Duration::ZERO } else { self.calm_interval - REPORT_INTERVAL };
        (self.pause, self.must_keep_reporting) = (for_calm, must_keep_reporting);
        for_room.max(for_calm * 6 / 5) + if must_keep_reporting { Duration::ZERO } else { self.pace.longest_hold() }
    }

    pub fn is_pausing(&self) -> bool {
        self.is_pausing
    }

    /// There is trouble to report.
    pub fn end_pause(&mut self, now: Instant) {
        (self.is_pausing, self.first_report_at) = (false, None);
        self.hello.request_by((now + self.long_stagger()).max(self.proof.0 + REPORT_INTERVAL));
    }

    /// Ages grow too old with the time since the last answer, since they allow for drift. This ends a pause between reports
    /// before that has added `error`. Each desk ends it at its own point in the second half of that time.
    pub fn keep_ages_within(&mut self, now: Instant, error: Duration) {
        let longest = error.saturating_mul(DRIFT).min(LONGEST_CALM_INTERVAL * 4);
        if now - self.proof.0 > longest.mul_f32(0.5 + self.stagger.div_duration_f32(LONGEST_STAGGER) / 2.0) {
            self.end_pause(now);
        }
    }

    /// Of the next hello.
    pub fn urgency(&self) -> Urgency {
        match self.hello.is_waiting() {
            false if self.owes_report => Urgency::Owed,
            false if !self.has_news => Urgency::Optional,
            _ => Urgency::Needed,
        }
    }

    pub fn put_off_hello(&mut self, until: Instant) {
        self.hello.put_off(until);
    }

    pub fn reports_seldom(&self) -> bool {
        self.report_interval > REPORT_INTERVAL
    }

    /// The publisher should hear from us without waiting for the next report.
    pub fn report_soon(&mut self, now: Instant) {
        self.report_by(now, now + self.stagger + self.way_back.spacing());
    }

    /// There is news now, and a hello should carry it no later than `at`.
    pub fn report_by(&mut self, now: Instant, at: Instant) {
        (self.news_at, self.has_news, self.first_report_at) = (now, true, None);
        self.hello.request_by(at);
    }

    /// For a receipt: the publisher is leaving, so its pace holds the next report back no later than this.
    pub fn hold_no_later_than(&mut self, at: Instant) {
        self.expected_by = self.expected_by.min(at);
    }

    /// Whether it has put off its first report until it has something to tell.
    pub fn has_yet_to_report(&self) -> bool {
        self.is_in_crowd && self.has_one_sample && !self.hello.is_waiting()
    }

    /// As [`report_soon`](Self::report_soon), because it wants other streams or listens to other lanes.
    pub fn report_lanes(&mut self, now: Instant) {
        if !self.is_unreported() {
            self.owes_report = true;
            self.report_soon(now);
        }
    }

    /// Whether there is news that no hello has carried yet.
    pub fn has_news(&self) -> bool {
        self.has_news
    }

    pub fn hello_due_at(&self) -> Instant {
        let is_only_report = self.has_token() && !self.hello.is_waiting();
        let may_be_held = is_only_report && !self.must_keep_reporting;
        let hold = if may_be_held { self.pace.hold(self.nonce) } else { Duration::ZERO };
        (self.hello.due_at() + hold).min(self.expected_by).max(self.hello.due_at())
    }
}
