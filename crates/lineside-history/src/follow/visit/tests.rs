//! Which lives a visit gives up or doubts, for given books and folders.

use lineside_proto::Authority;

use super::*;
use crate::follow::book::{Author, Bookmark, Clocks, Life};
use crate::format::{Follows, Place};

const SECOND: Time = 1_000_000_000;

struct Unused;

impl Connection for Unused {
    fn ask(&mut self, _: &Request) -> io::Result<()> {
        unreachable!()
    }

    fn reply(&mut self) -> io::Result<Reply> {
        unreachable!()
    }
}

fn at(seconds: u64) -> Instant {
    Instant::from_nanos(seconds * SECOND)
}

fn peer(epoch: u64, born: u64, is_of_concern: bool) -> Peer {
    Peer {
        name: "box".to_owned(),
        epoch,
        run: None,
        keeps_history: true,
        addresses: None,
        hosts: None,
        rights: None,
        authority: Authority::Whole,
        offends: false,
        window: Duration::ZERO,
        born_by: at(born),
        heard_at: at(100),
        is_heard: true,
        has_closed: false,
        is_over: false,
        waits_for_earlier: false,
        is_of_concern,
        feed_told_through: None,
    }
}

/// The desk knows epoch 1, and last heard it at 20 s.
fn plan(peers: Vec<Peer>, latest: Option<Latest>) -> Plan {
    let known =
        Known { epoch: 1, floor: Some(0), is_over: false, heard_at: at(20), born_by: None, has_forgotten: false };
    Plan {
        patterns: Vec::new(),
        peers,
        is_feed: false,
        origin: at(0),
        origin_by_wall: Time::MAX,
        was_away: true,
        latest_birth: Some(0),
        latest,
        last_run: None,
        known: vec![known],
        later: Vec::new(),
        forgotten: Vec::new(),
        out_of_scope: Vec::new(),
        given_up: Vec::new(),
        highest_epoch: 1,
        awaits_member: false,
        is_patient: false,
        may_lack_peers: false,
        lacked_live: None,
        survey: None,
    }
}

/// It lasts for 10 s.
fn life(epoch: u64, born_at: Time, after: Option<u64>) -> LifeSummary {
    let follows = after.map_or(Follows::Unknown, |epoch| Follows::Life { epoch, closed_at: born_at - 1 });
    LifeSummary {
        epoch,
        born_at,
        follows,
        through: Place { position: 9, time: born_at + 10 * SECOND },
        is_final: false,
    }
}

/// The plan's first peer, at 100 s by both clocks.
fn host(lives: Vec<LifeSummary>) -> [Host; 1] {
    let time = 100 * SECOND;
    let greeting =
        Greeting { process: 0, now: time, lives, processes: Vec::new(), topics: Vec::new(), topics_after: 0 };
    let witness = Witness { peer: 0, is_present: true, time, asked_at: at(100), answered_at: at(100) };
    [Host { greeting, witness, connection: Box::new(Unused) }]
}

#[test]
fn an_epoch_that_follows_a_deleted_one_is_read_although_the_clock_was_set_back() {
    let plan = plan(vec![peer(3, 40, true)], Some(Latest { epoch: 1, at: at(20) }));
    let overtaken = |after| {
        let legs = legs_of_plain(&plan, &host(vec![life(2, 30 * SECOND, after), life(3, 40 * SECOND + 1, Some(2))]));
        legs.iter().find(|it| it.epoch == 2).unwrap().overtaken
    };
    assert!(matches!(overtaken(Some(1)), Overtaken::No));
    assert!(matches!(overtaken(None), Overtaken::Wholly), "this may be another folder");
}

#[test]
fn a_namesake_overtakes_an_epoch_only_if_it_took_over_from_it() {
    let overtaken = |namesake_born| {
        let plan = plan(vec![peer(2, 40, true), peer(7, namesake_born, true)], Some(Latest { epoch: 7, at: at(50) }));
        legs_of_plain(&plan, &host(vec![life(1, 15 * SECOND, None), life(2, 40 * SECOND, Some(1))]))[0].overtaken
    };
    assert!(matches!(overtaken(10), Overtaken::No));
    assert!(matches!(overtaken(30), Overtaken::Wholly));
}

#[test]
fn a_jump_in_an_unrelated_feeds_runs_is_doubted_only_if_a_run_came_between() {
    let is_doubted = |is_of_concern, after| {
        let plan = Plan { is_feed: true, out_of_scope: vec![1], ..plan(vec![peer(5, 40, is_of_concern)], None) };
        legs_of_feed(&plan, &host(vec![life(1, SECOND, None), life(70, 40 * SECOND, after)]))[1].follows_unknown
    };
    assert!(!is_doubted(false, Some(1)));
    assert!(!is_doubted(false, None));
    assert!(is_doubted(false, Some(50)));
    assert!(is_doubted(true, Some(1)));
}

#[test]
fn an_old_bookmark_in_a_backlog_does_not_date_its_last_message_by_a_later_epoch() {
    let latest = |lives: &[(u64, bool)]| {
        let now = Clocks { boot: Some(1), monotonic: at(100), wall: 0 };
        let mut bookmark = Bookmark { revision: 0, ..Bookmark::new("live", Vec::new(), now, Duration::ZERO) };
        let lives =
            lives.iter().map(|&(epoch, is_announced)| Life { epoch, is_announced, ..Life::default() }).collect();
        bookmark.authors.push(Author { heard_at: at(90), lives, ..Author::default() });
        bookmark.bring_to(now);
        bookmark.authors[0].latest.map(|it| it.epoch)
    };
    assert_eq!(latest(&[(1, true)]), Some(1));
    assert_eq!(latest(&[(1, true), (3, false)]), None);
    assert_eq!(latest(&[(3, false), (1, true)]), None);
}
