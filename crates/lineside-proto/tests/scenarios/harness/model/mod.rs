//! Random worlds with wildcards, rewinds, drops, streams of several topics, late topics, closes, twins, slow
//! applications and unicast. This draws one, `world` runs it, and `judge` finds what it broke.

mod judge;
mod world;

use std::collections::BTreeMap;
use std::time::Duration;

use lineside_proto::wire::Body;
use lineside_proto::{Instant, Settings, Subscriber};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use self::world::World;
use super::network::Network;
use super::{Datagram, Fate, ms};

const WINDOW: Duration = ms(2000);
const NEVER: Duration = Duration::from_secs(1 << 30);

/// Each with its stream.
const TOPICS: [(&str, &str); 9] = [
    ("a.0", "a.0"),
    ("a.1", "a.1"),
    ("b.0", "b.0"),
    ("b.1", "b.1"),
    ("r.0", "r"),
    ("r.1", "r"),
    ("r.2", "r"),
    ("s.0", "s"),
    ("s.1", "s"),
];
const PATTERNS: [&str; 12] = [">", "a.*", "*.0", "*.1", "r.>", "a.0", "b.1", "r.0", "r.1", "r.2", "s.0", "s.1"];

/// Each rule that the world broke, with the first case.
pub fn trial(seed: u64) -> BTreeMap<&'static str, String> {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let settings = Settings {
        window: WINDOW,
        held_bytes: *[1 << 16, 32 << 20, 32 << 20].choose(&mut rng).unwrap(),
        groups: *[2, 8, 1024].choose(&mut rng).unwrap(),
        close_linger: *[Some(ms(500)), Some(ms(500)), None].choose(&mut rng).unwrap(),
        ttl: *[1, 1, 1, 3].choose(&mut rng).unwrap(),
        max_datagram: *[1472, 1472, 1472, 480].choose(&mut rng).unwrap(),
        unicast_budget: *[32 << 20, 32 << 20, 100 << 10].choose(&mut rng).unwrap(),
        ..Settings::default()
    };
    let mut world = World {
        now: Duration::ZERO,
        seed,
        settings,
        net: Network::new(seed),
        calm_since: Duration::ZERO,
        head_start: Duration::from_secs(86_400 * *[0, 0, 2, 52, 400, 7000].choose(&mut rng).unwrap()),
        busy: None,
        troubles: Vec::new(),
        remote: None,
        tunnelled: None,
        processes: Vec::new(),
        epochs: BTreeMap::new(),
        breaches: BTreeMap::new(),
        spare: Subscriber::new(Settings::default(), [0; 32], Instant::default()).ok(),
        is_traced: std::env::var_os("MODEL_TRACE").is_some(),
    };
    world.trace(format_args!("{:?}", world.settings));
    // Each world has only some of the features, so that a breach points at its cause.
    let [has_faults, has_pauses, has_restarts, has_twins, has_churn, has_slowness, has_late_topics, has_large] =
        [0.8, 0.5, 0.5, 0.2, 0.7, 0.3, 0.5, 0.4].map(|odds| rng.random_bool(odds));
    let (is_busy, other_topics) = (rng.random_bool(0.04), *[300, 3000].choose(&mut rng).unwrap());
    let other_topics = if rng.random_bool(0.04) { other_topics } else { 0 };
    let desks = Vec::from_iter((0..rng.random_range(1..=if is_busy { 8 } else { 4 })).map(|_| world.start(None)));
    desks.iter().for_each(|&desk| world.subscribe(desk, PATTERNS.choose(&mut rng).unwrap(), Duration::ZERO));
    world.remote = desks.choose(&mut rng).copied().filter(|_| rng.random_bool(0.2));
    world.tunnelled = desks.choose(&mut rng).copied().filter(|_| rng.random_bool(0.2));
    if world.remote.is_some() {
        world.settings.unicast_budget = 32 << 20;
    }
    world.heal();
    let start_life = |world: &mut World, name, rng: &mut ChaCha8Rng| {
        let life = world.start(Some(name));
        if let Some(remote) = world.remote {
            let peers = Vec::from_iter(world.epochs.values().map(|&it| world.processes[it].node.address()));
            world.desk_mut(remote).subscriber.set_peers(&peers);
        }
        for (place, &topic) in TOPICS.iter().enumerate() {
            let now = world.processes[life].clock.at(world.now);
            for other in 0..other_topics / TOPICS.len() {
                world.life_mut(life).publisher.declare(now, &format!("other.{place}.{other}")).unwrap();
            }
            if !has_late_topics || rng.random() {
                world.declare(life, topic);
            }
        }
        life
    };
    let mut living = Vec::from_iter(["x", "y"].map(|name| start_life(&mut world, name, &mut rng)));
    let pauses = [0, 1, 5, 20, 60, 100, 300, *[300, 1000, 2500].choose(&mut rng).unwrap()];
    let is_dear = is_busy || other_topics > 0;
    for _ in 0..*[20, 40, if is_dear { 30 } else { 120 }].choose(&mut rng).unwrap() {
        world.busy = is_busy.then(|| (living.clone(), ChaCha8Rng::seed_from_u64(rng.random())));
        let place = rng.random_range(0..living.len());
        let (life, desk) = (living[place], *desks.choose(&mut rng).unwrap());
        let (anyone, topic) = (if rng.random_bool(0.3) { life } else { desk }, *TOPICS.choose(&mut rng).unwrap());
        match rng.random_range(0..44) {
            0..5 if has_faults => world.break_network(anyone, &mut rng),
            5..9 if has_faults => world.heal(),
            9 if has_pauses => world.set_running(anyone, false),
            10..14 => world.set_running(anyone, true),
            14..17 if has_restarts => {
                let (now, name) = (world.now, world.life(life).name);
                if rng.random() && world.processes[life].is_running {
                    world.trace(format_args!("close {life}"));
                    world.life_mut(life).closed = now;
                    world.life_mut(life).publisher.close();
                } else {
                    world.trace(format_args!("crash {life}"));
                    (world.life_mut(life).died, world.processes[life].is_running) = (now, false);
                }
                world.run(ms(*[60, 60, 200, 700].choose(&mut rng).unwrap()));
                let name = if has_twins { ["x", "y"].choose(&mut rng).unwrap() } else { name };
                living[place] = start_life(&mut world, name, &mut rng);
            }
            17..21 if has_churn => {
                let rewind = ms(*[0, 0, 300, 1000, 5000].choose(&mut rng).unwrap());
                world.subscribe(desk, PATTERNS.choose(&mut rng).unwrap(), rewind);
            }
            21..25 if has_churn => world.unsubscribe(desk, &mut rng),
            25 | 26 if has_slowness => {
                let (each, frame) = *[(0, 0), (0, 0), (1, 0), (10, 0), (0, 40), (0, 300)].choose(&mut rng).unwrap();
                world.trace(format_args!("slow {desk} {each} {frame}"));
                let well_since = if each + frame == 0 { world.now + ms(3000) } else { NEVER };
                let slow = world.desk_mut(desk);
                (slow.time_per_message, slow.frame, slow.well_since) = (ms(each), ms(frame), well_since);
                world.note_trouble(Some(desk), each + frame > 0, ms(3000));
            }
            27 | 28 if has_large => world.publish(life, topic, rng.random_range(0..100_000), 1),
            _ => world.publish(life, topic, *[0, 100, 400, 1400].choose(&mut rng).unwrap(), rng.random_range(1..20)),
        }
        world.run(ms(*pauses.choose(&mut rng).unwrap()));
    }
    world.heal();
    world.busy = None;
    for &desk in &desks {
        let (now, desk) = (world.now, world.desk_mut(desk));
        (desk.time_per_message, desk.frame) = Default::default();
        desk.well_since = desk.well_since.min(now + ms(300));
    }
    living.iter().chain(&desks).for_each(|&index| world.set_running(index, true));
    world.run(WINDOW + ms(3000));
    for &life in &living {
        TOPICS.iter().for_each(|&topic| world.publish(life, topic, 100, 1));
    }
    world.run(ms(1000));
    desks.iter().for_each(|&desk| world.check_end(desk));
    world.breaches
}

impl World {
    fn heal(&mut self) {
        self.trace(format_args!("heal"));
        self.net.heal();
        for life in Vec::from_iter(self.epochs.values().copied()) {
            self.life_mut(life).mute_until = self.life(life).mute_until.min(self.now);
        }
        let [remote, tunnelled] = [self.remote, self.tunnelled].map(|it| it.map(|index| self.processes[index].node));
        self.net.lose(move |it| {
            (Some(it.to) == remote && it.is_multicast) || (Some(it.to) == tunnelled && it.bytes.len() > 1252)
        });
        self.note_trouble(None, false, ms(200));
        self.calm_since = self.calm_since.min(self.now + ms(300));
    }

    fn break_network(&mut self, victim: usize, rng: &mut impl Rng) {
        let (node, kind) = (self.processes[victim].node, rng.random_range(0..14));
        self.calm_since = NEVER;
        self.note_trouble(None, true, Duration::ZERO);
        if matches!(kind, 0..=3 | 10) && self.epochs.values().any(|&it| it == victim && self.life(it).born == self.now)
        {
            self.life_mut(victim).mute_until = NEVER;
            self.life_mut(victim).answers_knocks = kind == 10;
        }
        let is_heartbeat = |it: &Datagram| matches!(it.body(), Body::Heartbeat(_));
        let name = match kind {
            0..3 => (self.net.cut(node), "cut"),
            3 => (self.net.lose(move |it| it.from == node), "mute"),
            4 => (self.net.lose(move |it| it.to == node), "deaf"),
            5 => (self.net.lose_at_random(0.1), "loss"),
            6 => (self.net.filter(|_, rng| Fate::Late(ms(rng.random_range(0..40)))), "jitter"),
            7 => (self.net.filter(|_, rng| Fate::Repeated(ms(rng.random_range(0..3000)))), "repeats"),
            8 => (self.net.lose(move |it| it.is_multicast && (it.to == node || it.from == node)), "no multicast"),
            9 => (self.net.lose(move |it| it.bytes.len() > 1252 && (it.to == node || it.from == node)), "small MTU"),
            10 => (self.net.lose(move |it| (it.to == node || it.from == node) && is_heartbeat(it)), "no heartbeats"),
            11 => (self.net.lose(|it| matches!(it.body(), Body::Catalog(_))), "no names"),
            12 => (self.net.lose_at_random(0.02), "some loss"),
            _ => (self.net.filter(|it, _| if it.is_multicast { Fate::Late(ms(200)) } else { Fate::Arrives }), "queue"),
        };
        self.trace(format_args!("fault {victim} {}", name.1));
    }
}
