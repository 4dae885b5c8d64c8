//! What the random histories do not have.

use std::time::Duration;

use serde_json::{Value, json};

use super::network::{Network, PATTERN, SUBSCRIBER};
use crate::prompter::Stage;
use crate::step::{Ending, Kind, Step};

/// The lines of a desk, when these are played as fast as can be. Fields that they lack are those of one life and topic.
fn told(lines: impl IntoIterator<Item = Value>) -> Vec<Value> {
    told_until(Duration::MAX, lines)
}

fn told_until(until: Duration, lines: impl IntoIterator<Item = Value>) -> Vec<Value> {
    let told = super::replay(0, &file_of(lines), &(Duration::ZERO..=until), f64::INFINITY).unwrap();
    told.lines().skip(1).map(|line| serde_json::from_str(line).unwrap()).collect()
}

fn file_of(lines: impl IntoIterator<Item = Value>) -> String {
    let mut file = format!(
        "{}\n",
        json!({"format": lineside_recording::recording::FORMAT, "bus": "", "patterns": [PATTERN], "started": ""})
    );
    for line in lines {
        let mut whole = json!({"at_us": 1, "publisher": "box", "epoch": "01", "topic": "rail.a", "pattern": PATTERN});
        whole.as_object_mut().unwrap().extend(line.as_object().unwrap().clone());
        whole["stream"] = whole["topic"].clone();
        file += &format!("{whole}\n");
    }
    file
}

fn last_of<'a>(told: &'a [Value], events: &[&str]) -> Option<&'a str> {
    told.iter().filter_map(|it| it["event"].as_str()).rfind(|it| events.contains(it))
}

fn first_picture() -> [Value; 2] {
    [json!({"event": "put", "key": "N17", "seq": null, "value": "clear"}), json!({"event": "in_step", "seq": 5})]
}

#[test]
fn a_value_that_members_dispute_is_stale_until_its_topic_changes() {
    let member = json!({"event": "new_epoch", "publisher": "box/a"});
    let dispute = [member]
        .into_iter()
        .chain(first_picture())
        .chain([json!({"event": "member_differs", "member": "box/b", "seq": 5})]);
    assert_eq!(last_of(&told(dispute.clone()), &["stale", "fresh"]), Some("stale"));
    let settled = dispute.chain([json!({"event": "put", "key": "N17", "seq": 6, "value": "danger"})]);
    assert_eq!(last_of(&told(settled), &["stale", "fresh"]), Some("fresh"));
}

#[test]
fn desks_are_not_complete_if_the_recorder_lacked_a_publisher_that_no_line_names() {
    let told = told(first_picture().into_iter().chain([json!({"event": "end", "behind": true})]));
    assert_eq!(last_of(&told, &["in_step", "synced"]), Some("in_step"));
}

#[test]
fn a_fast_replay_waits_until_a_retired_name_may_keep_state() {
    let plain = [json!({"event": "message", "seq": 1, "payload": "arrived"}), json!({"event": "retired"})];
    let state = first_picture().map(|mut line| {
        line["at_us"] = json!(30_000_000);
        line
    });
    assert!(told(plain.into_iter().chain(state)).iter().any(|it| it["event"] == "put" && it["value"] == "clear"));
}

#[test]
fn desks_follow_the_twin_that_the_recorder_followed_whichever_it_met_first() {
    let twins = [json!({"event": "new_epoch"}), json!({"event": "name_conflict", "epoch": "02"})];
    let elders_change = json!({"event": "early", "epoch": "02", "key": "N17", "seq": 7, "value": "danger"});
    let told = told(twins.into_iter().chain(first_picture()).chain([elders_change]));
    assert_eq!(last_of(&told, &["in_step", "out_of_date"]), Some("in_step"));
}

#[test]
fn a_feed_that_ended_while_loading_and_came_back_with_no_state_leaves_desks_complete() {
    let member = |event, epoch| json!({"event": event, "publisher": "line/a", "epoch": epoch});
    let change = json!({"event": "early", "publisher": "line", "epoch": "10", "topic": "rail.b", "key": "k", "seq": 1});
    let feed = [member("new_epoch", "10"), change, member("closed", "10"), member("new_epoch", "20")];
    let told = told(feed.into_iter().chain(first_picture()).chain([json!({"event": "synced", "publishers": ["box"]})]));
    assert_eq!(last_of(&told, &["in_step", "synced", "unsynced"]), Some("synced"));
}

#[test]
fn a_feed_goes_on_into_a_run_whose_member_was_heard_before_that_of_the_last() {
    let member = |event, epoch| json!({"event": event, "publisher": "box/a", "epoch": epoch});
    let members = ["30", "20"].into_iter().flat_map(|epoch| [member("new_epoch", epoch), member("member", epoch)]);
    let next_run = [
        member("closed", "20"),
        json!({"event": "new_epoch", "epoch": "02"}),
        json!({"event": "message", "epoch": "02", "seq": 1, "payload": "clear"}),
    ];
    assert_eq!(last_of(&told(members.chain(next_run)), &["message", "closed"]), Some("message"));
}

#[test]
fn desks_get_the_open_notice_of_a_publisher_that_was_given_up_and_came_back() {
    let message = |seq| json!({"event": "message", "seq": seq, "payload": ""});
    let notice = json!({"event": "loss", "first": 2, "last": null, "cause": "publisher_gone"});
    let told = told([message(1), notice, json!({"event": "back"}), message(2)]);
    assert!(last_of(&told, &["loss"]).is_some(), "no open notice");
}

#[test]
fn a_name_that_loses_messages_before_and_after_its_retirement_has_both_notices() {
    let loss = |seq| json!({"event": "loss", "first": seq, "last": seq, "cause": "expired"});
    let told = told([json!({"event": "new_epoch"}), loss(1), json!({"event": "retired"}), loss(2)]);
    assert_eq!(told.iter().filter(|it| it["event"] == "loss").count(), 2);
}

#[test]
fn desks_get_a_notice_for_the_unnamed_topics_of_a_life_that_the_recorder_missed() {
    let notice = json!({"event": "loss", "topic": ">", "first": 1, "last": null, "cause": "publisher_gone"});
    assert!(told([notice]).iter().any(|it| it["event"] == "loss" && it["stream"] == ">"));
}

#[test]
fn a_crash_brings_its_own_notice_for_unnamed_topics_and_no_second_one() {
    let notice = json!({"event": "loss", "topic": ">", "first": 1, "last": null, "cause": "publisher_gone"});
    let told = told([json!({"event": "message", "seq": 1, "payload": ""}), notice]);
    let streams = Vec::from_iter(told.iter().filter(|it| it["event"] == "loss").map(|it| it["stream"].clone()));
    assert_eq!(streams, ["rail.a", ">"]);
}

#[test]
fn a_life_that_retires_its_only_topic_after_a_loss_is_not_replaced_before_its_successor_begins() {
    let retirement = [json!({"event": "out_of_date", "cause": "loss"}), json!({"event": "removed"})];
    let upgrade = [
        json!({"event": "synced", "publishers": ["box"]}),
        json!({"event": "closed", "at_us": 500_000}),
        json!({"event": "new_epoch", "epoch": "02", "at_us": 500_000}),
    ];
    let life = [json!({"event": "new_epoch"})].into_iter().chain(first_picture());
    let told = told_until(Duration::from_millis(300), life.chain(retirement).chain(first_picture()).chain(upgrade));
    assert_eq!(last_of(&told, &["in_step", "closed", "removed"]), Some("in_step"));
}

/// A watcher's lines are the same for a close and for a crash.
#[test]
fn a_life_that_only_the_recorders_watcher_met_ends_with_no_notice() {
    let lines =
        [json!({"event": "synced", "publishers": ["box"]}), json!({"event": "out_of_date", "cause": "epoch_ended"})];
    assert!(last_of(&told(first_picture().into_iter().chain(lines)), &["loss"]).is_none(), "a crash was played");
}

fn keep_state(network: &mut Network, part: usize, name: &str) {
    let declare = Step::Declare { topic: format!("rail.{name}"), kind: Kind::State };
    for step in [Step::Open { name: name.to_owned() }, declare, Step::Complete] {
        network.perform(part, &step).unwrap();
    }
}

#[test]
fn a_life_that_only_the_recorders_watcher_met_has_a_notice_if_it_crashed() {
    for ending in [Ending::Close, Ending::Crash] {
        let mut network = Network::new(0);
        network.start_recorder();
        network.nodes.get_mut(&SUBSCRIBER).unwrap().cut_until = Duration::MAX;
        keep_state(&mut network, 0, "north");
        network.wait(Duration::from_secs(1));
        network.perform(0, &Step::End(ending)).unwrap();
        network.wait(Duration::from_secs(4));
        let recorded = network.stop_recorder();
        let replayed = super::replay(0, &recorded, &(Duration::ZERO..=Duration::MAX), 1.0).unwrap();
        assert_eq!([recorded, replayed].map(|it| it.contains(r#""event":"loss""#)), [ending == Ending::Crash; 2]);
    }
}

#[test]
fn no_open_watch_is_fresh_while_a_keeper_did_not_answer_the_recorder() {
    let mut network = Network::new(0);
    keep_state(&mut network, 0, "north");
    keep_state(&mut network, 1, "south");
    network.nodes.get_mut(&0).unwrap().deaf_until = Duration::from_secs(4);
    network.start_recorder();
    network.wait(Duration::from_secs(8));
    let recorded = network.stop_recorder();
    let is_fresh = [3, 7].map(Duration::from_secs).map(|until| {
        let span = Duration::from_secs(3)..=until;
        super::hold(0, &recorded, &span, 1.0).unwrap().try_watch("rail.*").is_fresh
    });
    assert_eq!(is_fresh, [false, true]);
}

#[test]
fn watches_stay_fresh_while_a_publisher_of_plain_topics_is_silent() {
    let state = first_picture().into_iter().chain([json!({"event": "synced", "publishers": ["box"]})]);
    let silence = [
        json!({"event": "new_epoch", "publisher": "alarms"}),
        json!({"event": "behind", "topic": ">"}),
        json!({"event": "silent", "publisher": "alarms"}),
        json!({"event": "end", "at_us": 5_000_000}),
    ];
    let mut network = super::hold(0, &file_of(state.chain(silence)), &(Duration::ZERO..=Duration::MAX), 1.0).unwrap();
    let status = network.try_watch("rail.*");
    assert!(status.is_fresh, "{status:?}");
}

#[test]
fn a_narrower_watch_is_not_complete_if_the_recorder_lacked_a_publisher_whose_topics_it_never_knew() {
    let missed = json!({"event": "loss", "publisher": "north", "topic": ">", "first": 1, "cause": "publisher_gone"});
    for stranger in [json!({"event": "unreadable", "publisher": "north"}), missed] {
        let state = first_picture().map(|mut line| {
            line["topic"] = json!("rail.signal.south");
            line
        });
        let (file, span) = (file_of(state.into_iter().chain([stranger])), Duration::from_secs(1)..=Duration::MAX);
        let mut network = super::hold(0, &file, &span, 1.0).unwrap();
        let is_complete =
            ["rail.signal.>", "rail.*.south", "rail.signal.south"].map(|it| network.try_watch(it).is_complete);
        assert_eq!(is_complete, [false, false, true]);
    }
}

#[test]
fn a_recorder_that_is_stopping_waits_for_the_changes_of_a_topic_that_its_feed_has_retired() {
    let (mut network, topic) = (Network::new(0), || "rail.a".to_owned());
    let perform = |network: &mut Network, step, number| {
        (0..2).for_each(|part| network.perform_as(part, &step, Some(number)).unwrap())
    };
    network.run = 1;
    network.start_recorder();
    for (part, name) in ["line/a", "line/b"].into_iter().enumerate() {
        network.perform_as(part, &Step::Open { name: name.to_owned() }, Some(0)).unwrap();
    }
    perform(&mut network, Step::Declare { topic: topic(), kind: Kind::State }, 0);
    perform(&mut network, Step::Complete, 0);
    network.wait(Duration::from_secs(1));
    network.nodes.get_mut(&SUBSCRIBER).unwrap().busy_until = network.now() + Duration::from_millis(500);
    for number in 1..=50 {
        let value = Some(format!("{number:0100}").into());
        perform(&mut network, Step::Change { topic: topic(), key: "N17".to_owned(), value }, number);
    }
    perform(&mut network, Step::Retire { topic: topic() }, 51);
    let stopped_at = network.now() + Duration::from_millis(10);
    network.wait(Duration::from_millis(10));
    while network.lag().is_some_and(|lag| lag > network.now() - stopped_at) {
        assert!(network.now() < stopped_at + Duration::from_secs(2), "it never caught up");
        network.wait(Duration::from_millis(2));
    }
    assert!(network.stop_recorder().matches(r#""event":"retired""#).count() > 0, "it stopped with changes to come");
}

#[test]
fn a_replay_from_after_a_crash_is_behind_on_unnamed_topics_for_as_long_as_the_recorder_was() {
    let unnamed = |event, at_us| json!({"event": event, "topic": ">", "age_us": 300_000, "at_us": at_us});
    let notice =
        json!({"event": "loss", "topic": ">", "first": 1, "last": null, "cause": "publisher_gone", "at_us": 9_000_000});
    let crash = [
        json!({"event": "message", "seq": 1, "payload": ""}),
        unnamed("behind", 2),
        json!({"event": "silent", "at_us": 3}),
    ];
    let file = file_of(crash.into_iter().chain([notice, unnamed("current", 9_000_000)]));
    for (until_s, last) in [(2, "behind"), (10, "current")] {
        let told = super::replay(0, &file, &(Duration::from_secs(1)..=Duration::from_secs(until_s)), 1.0).unwrap();
        let told = Vec::from_iter(told.lines().skip(1).map(|line| serde_json::from_str::<Value>(line).unwrap()));
        assert_eq!(last_of(&told, &["behind", "current"]), Some(last), "{told:?}");
    }
}
