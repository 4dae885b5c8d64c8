//! A watcher's maps.

use lineside_check::Breach::{self, *};
use lineside_check::{About, MapChecker, Told, judge};
use lineside_workload::{MILLISECOND, Nanos, Scheduled, Workload, nanos};

use crate::bus::{Bus, Event, epoch_of};

/// The second life is born at 6 s, and complete at 7 s.
const WORKLOAD: &str = "
    duration_s = 12
    window_s = 2
    regions = ['north']
    feed = [{ name = 'feed', publishers = 1, racks = [0, 0], topics = 1, rate = 50, keys = 40, deletes = 0.3, load_s = 1 }]
    desks = [{ name = 'desk', count = 2, racks = [1, 1], topics = 1 }]
    fault = [{ kind = 'crash', on = 'feed', at_s = 5, for_s = 1 }]
";

type Map = Vec<Option<Vec<u8>>>;

/// Tells the checker what a test wants, and is honest unless it is told otherwise.
struct Watcher {
    bus: Bus,
    checker: MapChecker,
    map: Map,
    life: u16,
    seq: u64,
    now: Nanos,
}

impl Watcher {
    /// In step with the first life, at 3 s.
    fn joined() -> Self {
        let mut bus = Bus::on(&Workload::parse(WORKLOAD).unwrap());
        bus.publishers[1].published(nanos(12.0), nanos(12.0), nanos(12.0));
        // The only publisher is down for a second.
        bus.add(6.3, Event::Blackout(nanos(1.0)));
        bus.neighbours_notices.push((nanos(6.3), Event::Blackout(nanos(1.0))));
        let mut checker = MapChecker::new(bus.plan.clone(), 0, 0);
        checker.watched(0, 0);
        let mut watcher = Self { bus, checker, map: vec![None; 40], life: 0, seq: 0, now: 0 };
        watcher.jump(0, 3.0, |_, _| {});
        watcher
    }

    fn history(&self, life: u16, until_s: f64) -> Vec<Scheduled> {
        let born = self.bus.publishers[usize::from(life)].from;
        self.bus.plan.schedule(0, life, born).take_while(|it| it.at < nanos(until_s)).collect()
    }

    fn change(&self, message: &Scheduled) -> (usize, Option<Vec<u8>>) {
        let ((key, is_put), mut payload) = (self.bus.plan.keys(0).unwrap().change(message.seq), Vec::new());
        message.write_payload(&mut payload);
        (key, is_put.then_some(payload))
    }

    fn tell(&mut self, told: Told<'_>) {
        self.checker.told(self.now, About { topic: 0, publisher: "feed-0", epoch: epoch_of(0, self.life) }, told);
    }

    /// Goes to a life's state at some time, as `tamper` leaves it. That is also shown the map before.
    fn jump(&mut self, life: u16, at_s: f64, tamper: impl FnOnce(&mut Map, &Map)) {
        self.tell(Told::OutOfDate);
        let (history, mut map) = (self.history(life, at_s), vec![None; 40]);
        history.iter().map(|message| self.change(message)).for_each(|(key, value)| map[key] = value);
        tamper(&mut map, &self.map);
        (self.life, self.seq, self.now) = (life, history.len() as u64, self.now.max(nanos(at_s)));
        for key in Vec::from_iter((0..40).filter(|&key| map[key] != self.map[key])) {
            self.tell(Told::Change { key: &key.to_string(), value: map[key].as_deref(), seq: None });
        }
        self.map = map;
        self.tell(Told::InStep(self.seq));
        self.checker.synced(self.now, 0, &["feed-0".to_owned()], true);
    }

    fn follow(&mut self, until_s: f64) {
        for message in self.history(self.life, until_s).split_off(self.seq as usize) {
            let (key, value) = self.change(&message);
            (self.seq, self.now) = (message.seq, message.at + MILLISECOND);
            self.tell(Told::Change { key: &key.to_string(), value: value.as_deref(), seq: Some(message.seq) });
            self.checker.told_all(self.now);
            self.map[key] = value;
        }
    }

    #[track_caller]
    fn assert_breaches(&self, expected: &[Breach]) {
        let mut run = self.bus.run();
        self.checker.add_to(&mut run.subscribers[0]);
        let report = judge(&self.bus.plan, &run);
        assert_eq!(Vec::from_iter(report.violations_by_kind.keys().copied()), expected, "{report}");
    }
}

#[test]
fn an_honest_watcher_passes_through_a_loss_and_a_restart() {
    let mut watcher = Watcher::joined();
    watcher.follow(3.5);
    watcher.jump(0, 4.5, |_, _| {});
    watcher.jump(1, 7.5, |_, _| {});
    watcher.follow(12.0);
    watcher.assert_breaches(&[]);
}

#[test]
fn a_key_that_is_lacking_left_over_or_out_of_date_is_seen() {
    for (life, at_s) in [(0, 4.5), (1, 7.5)] {
        for (is_there, was_there) in [(true, false), (false, true), (true, true)] {
            let mut watcher = Watcher::joined();
            watcher.jump(life, at_s, |map, before| {
                let fits = |&key: &usize| {
                    (map[key].is_some(), before[key].is_some()) == (is_there, was_there) && map[key] != before[key]
                };
                let key = (0..40).find(fits).unwrap();
                map[key].clone_from(&before[key]);
            });
            watcher.assert_breaches(&[WrongState]);
        }
    }
}

#[test]
fn a_change_that_is_skipped_repeated_or_conflated_unasked_is_seen() {
    let tamperings: [fn(&mut Watcher); 3] =
        [|it| it.seq += 1, |it| it.seq -= 1, |it| it.tell(Told::Change { key: "0", value: None, seq: None })];
    for tamper in tamperings {
        let mut watcher = Watcher::joined();
        tamper(&mut watcher);
        watcher.follow(3.5);
        watcher.assert_breaches(&[WrongState]);
    }
}

#[test]
fn going_back_to_an_earlier_change_or_life_is_seen() {
    let mut watcher = Watcher::joined();
    watcher.jump(0, 2.9, |_, _| {});
    watcher.assert_breaches(&[Backwards]);

    let mut watcher = Watcher::joined();
    watcher.jump(1, 7.5, |_, _| {});
    watcher.jump(0, 4.0, |_, _| {});
    watcher.assert_breaches(&[Backwards]);
}

#[test]
fn a_part_that_is_taken_for_the_whole_is_seen() {
    let mut watcher = Watcher::joined();
    watcher.jump(1, 6.8, |_, _| {});
    watcher.assert_breaches(&[PartForWhole]);

    let mut watcher = Watcher::joined();
    watcher.tell(Told::OutOfDate);
    watcher.checker.synced(nanos(4.0), 0, &["feed-0".to_owned()], true);
    watcher.assert_breaches(&[PartForWhole]);
}

#[test]
fn a_map_that_stands_still_must_be_called_stale() {
    for (is_stale, breaches) in [(true, &[][..]), (false, &[Stale])] {
        let mut watcher = Watcher::joined();
        watcher.jump(1, 7.5, |_, _| {});
        watcher.tell(Told::Stale(is_stale));
        watcher.checker.told_all(nanos(8.0));
        watcher.assert_breaches(breaches);
    }
}

#[test]
fn a_watch_must_be_synced_again_once_nothing_is_in_its_way() {
    for (synced_s, breaches) in [(9.9, &[][..]), (10.1, &[NeverSynced])] {
        let mut watcher = Watcher::joined();
        watcher.checker.unsynced(nanos(5.0), 0);
        watcher.jump(1, synced_s, |_, _| {});
        watcher.assert_breaches(breaches);
    }
}
