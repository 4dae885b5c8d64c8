//! Looking for publishers that multicast may not bring.

use std::net::{Ipv4Addr, SocketAddrV4};
use std::ops::RangeInclusive;
use std::time::Duration;

use super::freshness::DEAF_AFTER;
use super::mapping::Doubt;
use super::parts::{Subscriber, is_found};
use super::path::Path;
use super::path_notices::PathNotices;
use super::presence::Urgency;
use super::remote_epoch::RemoteEpoch;
use crate::settings::OPENING;
use crate::lans::Lans;
use crate::time::ms;
use crate::wire::Service;
use crate::{Instant, ListedPeer, Membership};

/// Three heartbeats, and time to join their group.
const DISCOVERY: Duration = ms(160);

/// A publisher that has no room for copies is heard only this often.
const LONGEST_BETWEEN_WELCOMES: Duration = ms(2000);

impl Subscriber {
    /// Looks for publishers at these addresses too, by unicast, in place of any given before.
    pub fn set_peers(&mut self, addresses: &[SocketAddrV4]) {
        self.list_peers(ListedPeer::by_host(addresses));
    }

    /// The same, for peers that have names, and some of which may have no address yet.
    pub fn list_peers(&mut self, peers: Vec<ListedPeer>) {
        self.peers.set(peers);
    }

    /// The listed peers from which no publisher has answered, or fewer than one of them counts there.
    pub fn unanswered_peers(&self) -> impl Iterator<Item = &str> {
        self.peers.unanswered()
    }

    /// The ports of which a publisher takes the first that is free. Without multicast, new ones are looked for there.
    pub fn set_publisher_ports(&mut self, ports: RangeInclusive<u16>) {
        self.peers.ports = Some(ports);
    }

    /// The hosts that multicast is asked for from. A switch may drop the end of that list, so they are knocked at too.
    pub fn set_sources(&mut self, hosts: &[Ipv4Addr]) {
        self.peers.sources = hosts.to_vec();
    }

    /// Looks once more for publishers at each of the `peers`, and [is discovering](Self::is_discovering) meanwhile.
    pub fn look_again(&mut self, now: Instant) {
        self.peers.try_again(now);
    }

    /// Whether a publisher may simply not have been heard yet.
    pub fn is_discovering(&self) -> bool {
        self.listened < DISCOVERY || self.awaits_a_forwarded_publisher() || self.peers.is_knocking()
    }

    /// Whether it hears no publisher, and has had traffic under another key since it last did.
    pub fn hears_only_other_keys(&self) -> bool {
        self.hearing.hears_only_other_keys()
    }

    /// Adds any `PathDown` or `PathUp` that is due. Call it when [`Lans::review`] has judged.
    pub fn note_paths(&mut self, lans: &mut Lans, told: &mut PathNotices) {
        self.desk.has_two_lans = lans.are_two();
        told.update(lans, &self.feeds, &mut self.desk.inbox.notices);
    }

    /// Learns where publishers on two LANs are really heard from. Call it after each read.
    pub fn note_addresses(&mut self, now: Instant, lans: &Lans) {
        if !lans.has_peers() {
            return;
        }
        self.peers.note_other_lan(lans);
        for (slot, feed) in self.dormancy.active_mut(&mut self.feeds) {
            let heard = lans.heard_from_besides(feed.contact.address, feed.contact.aliases());
            if heard.is_some_and(|it| feed.contact.note_aliases(it)) {
                feed.judge_if_moved(now, &mut self.desk);
                feed.contact.has_two_lans |= lans.is_on_two(feed.contact.address);
                self.timers.set(slot, feed.deadline());
            }
        }
    }

    /// Publishers know it by another address, for which it needs new tokens.
    pub fn note_own_move(&mut self, now: Instant) {
        self.each_feed(|feed, _| {
            if feed.should_be_heard(now) {
                feed.report_soon(now);
            }
        });
    }

    /// Whether a host is known to be sending multicast that does not arrive.
    pub(super) fn is_kept_from(&self, now: Instant, host: Ipv4Addr) -> bool {
        let is_missed =
            |feed: &RemoteEpoch| feed.path.reception.lacks_multicast() && feed.path.reception.is_answering();
        self.roll_call.unheard(now).any(|it| it == host)
            || self.active_feeds().any(|feed| *feed.contact.address.ip() == host && is_missed(feed))
    }

    pub(super) fn urgency_of_search(&self) -> Urgency {
        if self.peers.are_given() { Urgency::Owed } else { Urgency::Optional }
    }

    /// The next group to join or leave. The first is the control group.
    pub fn poll_membership(&mut self) -> Option<Membership> {
        self.desk.groups.poll()
    }

    /// For a driver whose host shares its memberships among processes, and whose publishers [repeat](crate::Repeater)
    /// their heartbeats. Call it before [`poll_membership`](Self::poll_membership).
    ///
    /// One that hears nobody leaves the control group now and then, which reminds the switches of it. It joins the
    /// [standby group](crate::Settings::standby_group) first, and leaves that last. With no sources named, it listens for [beacons](crate::Group::BEACON).
    pub fn mind_control_group(&mut self, now: Instant) {
        let doubt = match (self.desk.counters.publishers, self.desk.counters.without_multicast) {
            (0, _) if self.is_meeting_publishers(now) => Doubt::None,
            (publishers, missing) if missing >= publishers => Doubt::Deaf,
            (_, 0) if self.desk.counters.unheard_hosts == 0 => Doubt::None,
            _ => Doubt::MissesSome,
        };
        self.desk.groups.listen_for_beacons();
        self.standby.review(now, doubt, &mut self.desk.groups);
    }

    /// Whether a new desk hears heartbeats by multicast, and only their proof is still to come. That takes seconds in a
    /// crowd. A reminder would take it out of the control group for as long as the kernel is busy with everyone's joins.
    pub(super) fn is_meeting_publishers(&self, now: Instant) -> bool {
        let is_heard = |it: &RemoteEpoch| it.path.reception.has_had_multicast() && !it.liveness.is_silent();
        crate::trial!("stay") && now - self.desk.started_at < OPENING && self.desk.counters.publishers == 0 && self.active_feeds().any(is_heard)
    }

    pub(super) fn review_paths(&mut self, now: Instant) {
        let all = || self.dormancy.active(&self.feeds);
        let present = || all().filter(|feed| !feed.is_over() && feed.path.reception.is_answering());
        // One that has never answered may be forged, and must neither draw knocks nor say where they go.
        let proven = || present().filter(|feed| feed.contact.token().is_some());
        let doubts_multicast = proven().next().is_none() || proven().any(|it| it.path.reception.lacks_multicast());
        self.peers.review(now, proven().flat_map(|feed| feed.contact.proven_addresses()), doubts_multicast);
        let heard = self.feeds.iter().flatten().filter(|it| it.contact.token().is_some() && !it.liveness.is_silent());
        self.peers.count_publishers(
            heard.map(|it| (*it.contact.address.ip(), !it.liveness.is_leaving(), it.discovery.others_on_host)),
        );
        let without_multicast = all().filter_map(|feed| Some((feed, feed.lacks_multicast_for(now)?)));
        let mut blind_for = None;
        for (feed, time) in without_multicast {
            feed.contact.heard_from(feed.contact.address).into_iter().for_each(|it| self.peers.seek(now, it));
            // One that has died says nothing more about multicast.
            let is_there = now - feed.contact.heard_at() < feed.liveness.window().max(LONGEST_BETWEEN_WELCOMES);
            if is_there && time >= DEAF_AFTER && !self.peers.lead_to(feed.contact.proven_addresses()) {
                blind_for = blind_for.max(Some(time));
                feed.contact.proven_addresses().for_each(|address| self.peers.lack_multicast(address));
            }
        }
        let is_found =
            |host: &Ipv4Addr| proven().flat_map(|feed| feed.contact.proven_addresses()).any(|it| it.ip() == host);
        if self
            .hearsay
            .review(now, |epoch| self::is_found(epoch, &self.slots, &self.feeds, (&self.forgotten, &self.desk.merger)))
            || all().any(|feed| feed.lives_on_unheard(now) && !self.hearsay.is_told(feed.epoch))
        {
            blind_for = blind_for.max(Some(DEAF_AFTER));
        }
        // One whose heartbeats come is being sent hellos. A knock would tell nothing new, and take their ration.
        let is_being_greeted = |address: &SocketAddrV4| {
            all()
                .filter(|it| it.contact.address == *address && it.contact.token().is_none())
                .any(|it| it.path.reception.has_had_multicast() && !it.path.reception.misses_heartbeats())
        };
        self.hearsay.poll_knocks(now).filter(|it| !is_being_greeted(it)).for_each(|it| self.peers.knock_at(it));
        self.peers.search_sources(now, is_found);
        for seeker in all().filter(|feed| feed.life.elders.are_knocks_due()) {
            let namesakes = all().filter(|feed| feed.name_hash == seeker.name_hash);
            // No elder can be where another has been since its birth.
            let later = all().filter(|feed| feed.contact.alive_until() > seeker.contact.born_by());
            let hosts = namesakes.flat_map(|feed| feed.contact.proven_addresses()).map(|it| *it.ip()).collect();
            self.peers.sweep(hosts, later.flat_map(|feed| feed.contact.proven_addresses()).collect());
        }
        self.blind_since = blind_for.map(|time| self.blind_since.unwrap_or(now - time));
        // With no publisher left to show it, multicast may have failed unnoticed.
        let is_by_peers = |feed: &RemoteEpoch| {
            feed.path.reception.lacks_multicast() && self.peers.lead_to(feed.contact.proven_addresses())
        };
        let is_alone = (now - self.beat_heard_at >= DEAF_AFTER || proven().any(is_by_peers))
            && all().filter(|feed| feed.should_be_heard(now) && !feed.liveness.has_expired(now)).all(is_by_peers);
        self.peers.search(now, self.blind_since.is_some() || is_alone);
        // A full link may lose a few heartbeats of any publisher, but seldom those of all.
        let are_all_missing = proven().all(|feed| feed.path.reception.misses_heartbeats());
        let heard = proven().find(|feed| are_all_missing && feed.path.reception.has_just_been_left_with_lanes());
        heard.into_iter().for_each(|feed| feed.remind_of_control(now, &mut self.desk.groups));
        let count = |holds: fn(&Path) -> bool| present().filter(|feed| holds(&feed.path)).count() as u64;
        let counters = &mut self.desk.counters;
        counters.without_multicast = count(|path| path.needs().lacks_multicast);
        counters.unicast_feeds = count(|path| path.service() == Service::Unicast);
        counters.over_budget = count(|path| path.service() == Service::OverBudget);
    }
}
