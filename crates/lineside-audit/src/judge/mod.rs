//! Holds the records of a run against the promises. It looks at nothing else, so a run can be judged again later.

mod catch_up;
mod detour;
mod epoch;
mod exercise;
mod freshness;
mod hardship;
mod hearing;
mod interest;
mod limits;
mod maps;
mod narrow;
mod pair;
mod screen;
mod spans;
mod story;
mod tidings;
mod verdict;
mod watch;

use std::collections::BTreeMap;

use lineside::MAX_MESSAGE_BYTES;

use crate::record::{Life, Line, Run, Scene};
use catch_up::CatchUps;
use epoch::Epoch;
use freshness::Freshness;
use hardship::Hardship;
use interest::Interest;
use maps::Maps;
use pair::Pair;
use screen::Screen;
use spans::NEVER;
use story::{Reader, Story};
use verdict::seconds;
pub use verdict::{Rule, Verdict};

/// Judges a run. `record_of` is asked once for each life, so only one desk's lines need be in memory at a time.
pub fn judge<'a, E>(run: &'a Run, mut record_of: impl FnMut(&Life) -> Result<Vec<Line<'a>>, E>) -> Result<Verdict, E> {
    let mut verdict = Verdict::new(run.scene);
    exercise::check_start(run, &mut verdict);
    if run.is_keyed {
        let legible = run.legible_datagrams;
        verdict.check(Rule::Private, legible == 0, || format!("{legible} datagrams could be read without the key"));
    } else if !matches!(run.scene, Scene::Narrow | Scene::Slow) {
        verdict.count("legible datagrams", run.legible_datagrams);
    }
    if let Some(bits_per_s) = run.carried_bits_per_s {
        verdict.add_up("Carried by the narrow link, in kbit/s", bits_per_s / 1_000);
    }
    for life in &run.lives {
        verdict.check(Rule::Survives, life.failure.is_none(), || format!("{}: {:?}", life.record, life.failure));
    }

    let mut epochs = BTreeMap::new();
    let mut catch_ups = (run.scene == Scene::CatchUp).then(CatchUps::default);
    for life in run.lives.iter().filter(|life| life.is_feed) {
        let lines = record_of(life)?;
        exercise::count(run, life, &lines, &mut verdict);
        catch_ups.iter_mut().for_each(|catch_ups| catch_ups.read_feed(life, &lines));
        if let Some(epoch) = Epoch::read(run, life, &lines, &mut verdict) {
            let is_new = epochs.insert(epoch.source.epoch, epoch).is_none();
            verdict.check(Rule::Announced, is_new, || format!("{} reused an epoch", life.record));
        }
    }
    introduce_namesakes(&mut epochs);
    epochs.values().for_each(|epoch| epoch.check_has_twin(epochs.values(), &mut verdict));

    let maps = Maps::of(epochs.values());
    for life in run.lives.iter().filter(|life| !life.is_feed) {
        let lines = record_of(life)?;
        exercise::count(run, life, &lines, &mut verdict);
        watch::check(run, life, &lines, &maps, &mut verdict);
        judge_desk(run, life, &lines, &epochs, &mut catch_ups, &mut verdict);
    }
    catch_ups.iter().for_each(|catch_ups| catch_ups.count_harms(run, &mut verdict));
    Ok(verdict)
}

fn introduce_namesakes(epochs: &mut BTreeMap<u64, Epoch<'_>>) {
    let twin_since = |epoch: &Epoch<'_>| {
        epochs.values().filter(|other| other.is_twin_of(epoch)).map(|other| other.opened).min().unwrap_or(NEVER)
    };
    let replaced = |epoch: &Epoch<'_>| {
        let namesakes = epochs.values().filter(|other| other.is_namesake_of(epoch));
        namesakes.map(|other| other.opened).filter(|&opened| opened > epoch.opened).min().unwrap_or(NEVER)
    };
    let times: Vec<_> = epochs.values().map(|epoch| (twin_since(epoch), replaced(epoch))).collect();
    epochs.values_mut().zip(times).for_each(|(epoch, times)| (epoch.twin_since, epoch.replaced) = times);
}

fn judge_desk<'a>(
    run: &Run,
    desk: &'a Life,
    lines: &[Line<'a>],
    epochs: &BTreeMap<u64, Epoch<'a>>,
    catch_ups: &mut Option<CatchUps<'a>>,
    verdict: &mut Verdict,
) {
    let mut interest = Interest::read(lines);
    let Some(began) = interest.began() else { return };
    let hardship = Hardship::of(run, desk, lines, began);
    let desk_end = lines.iter().map(|line| line.at).max().unwrap_or(began).min(desk.ending);

    let allowed = desk.memory_cap + desk.memory_cap / 2 + MAX_MESSAGE_BYTES;
    for (at, held) in exercise::samples(lines, "held_bytes") {
        verdict.check(Rule::Bounded, held as usize <= allowed, || {
            format!("{} held {held} bytes at {}", desk.record, seconds(at))
        });
    }

    let mut reader = Reader {
        desk,
        hardship: &hardship,
        subscribed_at: 0,
        epochs,
        verdict,
        stories: BTreeMap::new(),
        unsubscribed: Default::default(),
    };
    lines.iter().for_each(|&line| reader.read(line));
    let stories = reader.stories;

    let untold = Story::default();
    let members = epochs.values().filter(|epoch| !epoch.life.is_stranger);
    let pairs: Vec<_> = members
        .map(|epoch| Pair {
            run,
            desk,
            desk_hardship: &hardship,
            desk_end,
            epoch,
            story: stories.get(&epoch.source.epoch).unwrap_or(&untold),
            stopped: hardship.stopped.iter().chain(epoch.hardship.stopped.iter()).collect(),
            faulted: hardship.faulted.iter().chain(epoch.hardship.faulted.iter()).collect(),
            hindered: hardship.hindered.iter().chain(epoch.hardship.hindered.iter()).collect(),
        })
        .collect();
    let screen = Screen::read(desk, lines, &mut interest, verdict);
    hearing::check(&pairs, &screen, began, verdict);
    if desk.is_stranger {
        return;
    }
    Freshness { lines, pairs: &pairs, screen: &screen }.check(&mut interest, verdict);
    for pair in &pairs {
        pair.check_messages(&mut interest, verdict);
        catch_ups.iter_mut().for_each(|catch_ups| catch_ups.read_pair(desk, pair, &mut interest));
        pair.check_tidings(&mut interest, verdict);
        detour::check(pair, verdict);
        for twin in pairs.iter().filter(|other| other.epoch.is_twin_of(pair.epoch)) {
            pair.check_conflict_is_told(twin, verdict);
        }
        if let Some(link) = run.bottleneck {
            narrow::check(pair, link, &mut interest, verdict);
        }
        let (from, until) = (began.max(pair.epoch.opened), desk_end.min(pair.epoch.life.ending));
        verdict.weigh_starvation(pair.clear(from, until), pair.faulted.outside(from, until));
    }
}
