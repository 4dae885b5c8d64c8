//! A desk on the replayed bus gets the messages, pictures and staleness that the recorder got.
//!
//! Each seed is a random history, run on the real protocol under a fake clock and recorded. That is replayed onto a
//! second such bus, where another recorder is the desk. `SEEDS=1000..2000` picks others, and `SHOW=1` prints both files.

mod history;
mod judge;
mod network;
mod scenes;
mod standbys;

use std::io::Cursor;
use std::ops::{Range, RangeInclusive};
use std::time::Duration;

use lineside::Config;
use lineside_recording::recording::Recording;
use lineside_seeds::{KnownBug, for_each_seed};

use self::network::{Network, WINDOW};
use super::Restaging;
use super::prompter::Stage;

#[test]
fn a_whole_replay_gives_desks_what_the_recorder_got() {
    check_histories(seeds(), false, |_, _| Duration::ZERO..=Duration::MAX);
}

#[test]
fn a_replay_until_any_quiet_moment_leaves_desks_as_the_recorder_was() {
    check_histories(seeds(), false, |dice, moments| Duration::ZERO..=moments[dice.usize(..moments.len())]);
}

#[test]
fn a_replay_from_any_moment_gives_desks_what_the_recorder_got() {
    check_histories(seeds(), false, any_span);
}

#[test]
fn a_replay_of_publishers_that_did_not_answer_gives_desks_what_the_recorder_got() {
    check_histories(seeds(), true, any_span);
}

/// That release merged members by timing. It recorded these in its own run of the histories.
#[test]
fn a_whole_replay_of_a_feed_that_release_72cf84a4_recorded_gives_desks_what_the_recorder_got() {
    let folder = concat!(env!("CARGO_MANIFEST_DIR"), "/../lineside-cli/tests/stored/feeds-72cf84a4");
    for_each_seed(1..7, |seed| {
        let recorded = std::fs::read_to_string(format!("{folder}/{seed}.jsonl")).unwrap();
        assert!(recorded.contains(r#""publisher":"line/a""#) && recorded.contains(r#""publisher":"line""#));
        let span = Duration::ZERO..=Duration::MAX;
        for speed in [1.0, f64::INFINITY] {
            let replayed = replay(seed, &recorded, &span, speed).unwrap();
            assert!(!replayed.contains("line/"), "a member was played");
            judge::compare(&recorded, &span, &replayed).unwrap();
        }
    });
}

#[test]
fn a_change_that_was_recorded_after_the_end_of_a_replay_is_not_played() {
    check_histories(30_541..30_542, false, any_span);
}

#[test]
fn histories_that_were_never_traced_leave_desks_complete() {
    let bug = KnownBug::new("A desk is not complete after these replays, for a cause that has not been traced");
    bug.breaks("the desk is not complete", 2).in_seeds([40_957, 40_381], |seed| {
        check_history(seed, false, |dice, moments| Duration::ZERO..=moments[dice.usize(..moments.len())]);
    });
}

fn any_span(dice: &mut fastrand::Rng, moments: &[Duration]) -> RangeInclusive<Duration> {
    let until = moments[dice.usize(..moments.len())];
    until.mul_f64((dice.f64() * 1.2).min(1.0))..=until
}

fn seeds() -> Range<u64> {
    let seeds = std::env::var("SEEDS").unwrap_or_else(|_| "0..60".to_owned());
    let (first, end) = seeds.split_once("..").unwrap();
    first.parse().unwrap()..end.parse().unwrap()
}

/// Chooses the part of a recording to replay, given its quiet moments.
type ChooseSpan = fn(&mut fastrand::Rng, &[Duration]) -> RangeInclusive<Duration>;

fn check_histories(seeds: Range<u64>, has_strangers: bool, span_of: ChooseSpan) {
    for_each_seed(seeds, |seed| check_history(seed, has_strangers, span_of));
}

fn check_history(seed: u64, has_strangers: bool, span_of: ChooseSpan) {
    let ((recorded, split), mut dice) = (history::record(seed, has_strangers), fastrand::Rng::with_seed(seed));
    let mut moments = judge::quiet_moments(&recorded);
    // No bus can show what the two halves had then.
    moments.retain(|moment| !split.iter().any(|it| it.contains(moment)));
    let span = span_of(&mut dice, if moments.is_empty() { &[Duration::ZERO] } else { &moments });
    let speed = [0.5, 1.0, 1.0, 4.0, f64::INFINITY, f64::INFINITY][dice.usize(..6)];
    let verdict = replay(seed, &recorded, &span, speed).and_then(|replayed| {
        if std::env::var_os("SHOW").is_some() {
            println!("{recorded}\n{replayed}");
        }
        judge::compare(&recorded, &span, &replayed)
    });
    verdict.unwrap_or_else(|error| panic!("{error:#} ({span:?} at speed {speed})"));
}

/// Returns what the desk has recorded, a while into `--hold`.
fn replay(seed: u64, recorded: &str, span: &RangeInclusive<Duration>, speed: f64) -> anyhow::Result<String> {
    Ok(hold(seed, recorded, span, speed)?.stop_recorder())
}

fn hold(seed: u64, recorded: &str, span: &RangeInclusive<Duration>, speed: f64) -> anyhow::Result<Network> {
    let mut network = Network::new(!seed);
    network.start_recorder();
    network.wait(Duration::from_millis(500));
    let config = Config { window: WINDOW, ..Config::default() };
    let mut restaging = Restaging::prepare(&config, network, *span.end(), || Ok(open(recorded)))?;
    open(recorded).each(|cue, line| Ok(cue.at < *span.start() && restaging.skip(cue, line).map(|()| true)?))?;
    restaging.begin()?;
    let started = restaging.prompter.stage.now();
    open(recorded).each(|cue, line| {
        if span.contains(&cue.at) {
            let due = started + (cue.at - *span.start()).div_f64(speed);
            restaging.use_pause(due.saturating_sub(restaging.prompter.stage.now()))?;
            let stage = &mut restaging.prompter.stage;
            stage.wait(due.saturating_sub(stage.now()));
            restaging.play(cue, line)?;
        }
        Ok(true)
    })?;
    restaging.run_out()?;
    restaging.prompter.stage.wait(WINDOW + Duration::from_secs(1));
    Ok(restaging.prompter.stage)
}

fn open(text: &str) -> Recording {
    Recording::read(Cursor::new(text.to_owned())).unwrap().unwrap()
}
