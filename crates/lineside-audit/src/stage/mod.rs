//! Runs the clients on a private network and makes them fail. A thread for each node sees it through its mishaps.

mod cast;
mod crowd;
mod deck;
mod keys;
mod lookout;
mod meddler;
mod medley;
mod narrow;
mod slow;
mod state;
mod unicast;

use std::collections::BTreeMap;
use std::os::unix::process::ExitStatusExt;
use std::path::Path;
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::{env, io, thread};

use anyhow::{Result, bail};
use lineside::Config;
use lineside_testnet::{Direction, HostPlan, Link, Network, Plan, Process, Rate};
use parking_lot::Mutex;

use crate::clients::Orders;
use crate::clients::witness::Witness;
use crate::record::{Clock, Fault, Harm, Life, MS, Micros, Run, SECOND, Scene, WINDOW, duration};
use cast::{Cast, Mishap, Node, Standing};
use keys::Keys;
use lookout::Lookout;
pub use narrow::Case;

const TIME_TO_EXIT: Micros = WINDOW + 10 * SECOND;
/// A closed feed's next life starts no sooner, and so while the last still lingers.
const HANDOVER: Micros = 500 * MS;
const SLOW_PORT: Rate = Rate { bits_per_s: 5_000_000, buffer_bytes: 32 << 10 };
/// Every client has begun by then, and every feed has settled on its lanes.
const UNDER_WAY: Micros = 2_500 * MS;
/// If no catch-up is seen this long after a cut, the harms strike anyway, and the judge finds that they missed.
const WAIT_FOR_CATCH_UP: Micros = 5 * SECOND;
/// Desks are struck first, while their feeds still live.
const FEEDS_REPRIEVE: Micros = 50 * MS;
const LOOK_EVERY: Micros = 5 * MS;
const HEAVY_LOSS: f64 = 0.4;
const TUNNEL_MTU: usize = 1_280;
const SIGKILL: i32 = signal_hook::consts::SIGKILL;

/// One run of about a minute, whose records go in `folder`. This program must be the audit's own.
pub fn perform(scene: Scene, seed: u64, is_keyed: bool, folder: &Path) -> Result<Run> {
    let cast = match scene {
        Scene::Medley => Cast::medley(seed),
        Scene::Crowd => Cast::crowd(seed, crowd::NARROW),
        Scene::CatchUp => {
            Cast { groups: crowd::FEW_GROUPS, strikes_in_catch_up: true, ..Cast::crowd(seed, crowd::NARROW) }
        }
        Scene::TightCrowd => Cast::crowd(seed, crowd::TOO_NARROW),
        Scene::Slow => Cast::slow(seed),
        Scene::State => Cast::state(seed),
        Scene::Unicast => Cast::unicast(seed),
        Scene::Narrow => bail!("this scene is performed one case at a time"),
    };
    perform_with(cast, Run { scene, is_keyed, ..Run::default() }, seed, folder)
}

/// The same for one case of [`Scene::Narrow`], which takes a quarter of that. Its widths are those of a bus with no key.
pub fn perform_case(case: &Case, seed: u64, folder: &Path) -> Result<Run> {
    let run = Run { scene: Scene::Narrow, bottleneck: Some(case.bottleneck()), ..Run::default() };
    perform_with(case.cast(seed), run, seed, folder)
}

fn perform_with(cast: Cast, mut run: Run, seed: u64, folder: &Path) -> Result<Run> {
    let hosts = cast.racks.iter().map(|&rack| HostPlan { rack, leaf: false }).collect();
    let network = Network::build(&Plan { hosts, ..Plan::default() })?;
    let tap = cast.tapped_host.map(|host| network.tap(host)).transpose()?;
    let legible_datagrams = tap.as_ref().map(|tap| meddler::meddle(tap, seed)).unwrap_or_default();
    let keys = run.is_keyed.then(|| Keys::generate(folder)).transpose()?;
    if run.is_keyed && cast.is_key_replaced {
        let tapped = cast.nodes.iter().filter(|node| Some(node.host) == cast.tapped_host);
        run.hear_retired_key = tapped.map(|node| (node.name.clone(), keys::RETIRED_AT)).collect();
    }
    let losses: Vec<_> = (0..cast.racks.len()).flat_map(|host| usual_losses(&cast, Link::Host(host))).collect();
    network.set_losses(&losses)?;
    if let Some((link, direction, rate)) = cast.narrow_link {
        network.set_rate(link, direction, Some(rate))?;
    }
    for node in cast.nodes.iter().filter(|node| node.has_only_peers) {
        set_detour(&network, node.host, Harm::NoMulticast, true)?;
        let (nodes, always) = (vec![node.name.clone()], (0, cast.desks_end()));
        run.detours.push(Fault { nodes, harm: Harm::NoMulticast, at_most: always, at_least: always });
    }
    // Or else the feed's own core makes all 48 copies of each packet, and is narrower than its link.
    if run.bottleneck.is_some()
        && let Err(error) = network.spread_racks_over_cpus()
    {
        println!("The switches have no cores of their own, which takes real root: {error}");
    }

    let stage = &Stage {
        cast,
        network,
        keys,
        folder,
        clock: Clock::start(),
        run: Mutex::new(run),
        sightings: Mutex::default(),
    };
    thread::scope(|scope| {
        let mut threads: Vec<_> = stage.cast.nodes.iter().map(|node| scope.spawn(|| stage.play(node))).collect();
        threads.push(scope.spawn(|| stage.trouble_uplink()));
        threads.push(scope.spawn(|| stage.cut_together()));
        threads.push(scope.spawn(|| stage.watch_tap()));
        threads
            .extend(stage.cast.detours.iter().map(|&(host, mishap)| scope.spawn(move || stage.divert(host, mishap))));
        threads.push(scope.spawn(|| stage.meter_bottleneck()));
        let feeds = stage.cast.nodes.iter().filter(|node| stage.cast.strikes_in_catch_up && node.role.is_feed());
        threads.extend(feeds.map(|feed| scope.spawn(|| stage.watch_feed(feed))));
        let keys = stage.keys.as_ref().filter(|_| stage.cast.is_key_replaced);
        threads.extend(keys.map(|keys| scope.spawn(|| keys.rotate(stage.clock))));
        threads.into_iter().try_for_each(|thread| thread.join().expect("the stage does not panic"))
    })?;
    let run = std::mem::take(&mut *stage.run.lock());
    Ok(Run { legible_datagrams: legible_datagrams.load(Ordering::Relaxed), ..run })
}

/// A desk loses 3% of what it is sent, and everybody misses 1% of what a feed sends.
fn usual_losses(cast: &Cast, link: Link) -> [(Link, Direction, f64); 2] {
    let is_feed = |host| cast.nodes.iter().any(|node| node.host == host && node.role.is_feed());
    let (down, up) = match link {
        _ if !cast.is_lossy => (0.0, 0.0),
        Link::Host(host) if is_feed(host) => (0.01, 0.01),
        Link::Host(_) => (0.03, 0.01),
        Link::Rack(_) => (0.0, 0.0),
    };
    [(link, Direction::Down, down), (link, Direction::Up, up)]
}

fn set_detour(network: &Network, host: usize, harm: Harm, on: bool) -> io::Result<()> {
    let (link, mtu) = (Link::Host(host), (on && harm == Harm::Tunnel).then_some(TUNNEL_MTU));
    network.set_filter(link, Direction::Up, mtu, true)?;
    network.set_filter(link, Direction::Down, mtu, !on || harm != Harm::NoMulticast)
}

struct Stage<'a> {
    cast: Cast,
    network: Network,
    keys: Option<Keys>,
    folder: &'a Path,
    clock: Clock,
    run: Mutex<Run>,
    /// When each feed was last seen to be serving a crowd.
    sightings: Mutex<BTreeMap<String, Micros>>,
}

/// One life of a node. A closed feed lingers beside its successor, and shares its node's faults.
struct Player {
    number: u64,
    started: Micros,
    process: Mutex<Process>,
}

impl Player {
    fn pause(&self, on: bool) -> io::Result<()> {
        let mut process = self.process.lock();
        let outcome = if on { process.pause() } else { process.resume() };
        if process.try_wait()?.is_some() { Ok(()) } else { outcome }
    }
}

impl Stage<'_> {
    fn play(&self, node: &Node) -> Result<()> {
        self.clock.sleep_until(node.starts_at);
        let mut lives = vec![self.start(node, 0)?];
        self.note_start(node);
        thread::scope(|scope| {
            let mut closes = Vec::new();
            for &mishap in &node.mishaps {
                self.wait_for(node, mishap);
                let nodes = vec![node.name.clone()];
                match mishap.harm {
                    Harm::Kill | Harm::Close => {
                        let life = Arc::clone(&lives[lives.len() - 1]);
                        if mishap.harm == Harm::Close && node.role.is_feed() {
                            closes.push(scope.spawn(move || self.end(node, &life, Harm::Close)));
                            thread::sleep(duration(HANDOVER));
                        } else {
                            self.end(node, &life, mishap.harm)?;
                        }
                        thread::sleep(duration(mishap.lasts));
                        lives.push(self.start(node, lives.len() as u64)?);
                    }
                    Harm::Pause => self.inflict(nodes, mishap, |on| lives.iter().try_for_each(|it| it.pause(on)))?,
                    // The client does this to itself.
                    Harm::Slow => self.inflict(nodes, mishap, |_| Ok(()))?,
                    Harm::Unplugged => {
                        self.inflict(nodes, mishap, |on| self.network.host(node.host).set_interface_up(!on))?
                    }
                    harm => self.inflict(nodes, mishap, |on| self.set_link(Link::Host(node.host), harm, on))?,
                }
            }
            self.clock.sleep_until(if node.role.is_feed() { self.cast.feeds_end } else { self.cast.desks_end() });
            self.end(node, &lives[lives.len() - 1], Harm::Close)?;
            closes.into_iter().try_for_each(|close| close.join().expect("the stage does not panic"))
        })
    }

    fn note_start(&self, node: &Node) {
        let mut run = self.run.lock();
        run.latest_start = run.latest_start.max(self.clock.now() - node.starts_at);
    }

    fn wait_for(&self, node: &Node, mishap: Mishap) {
        let cut = self.cast.uplink_mishaps.iter().rfind(|cut| self.cast.strikes_in_catch_up && cut.at < mishap.at);
        let Some(mended) = cut.map(|cut| cut.at + cut.lasts) else { return self.clock.sleep_until(mishap.at) };
        self.clock.sleep_until(mended);
        let is_feed = node.role.is_feed();
        let is_cue = |(feed, at): (&String, &Micros)| *at > mended && (!is_feed || *feed == node.name);
        while self.clock.now() < mended + WAIT_FOR_CATCH_UP && !self.sightings.lock().iter().any(is_cue) {
            thread::sleep(duration(LOOK_EVERY));
        }
        if is_feed {
            thread::sleep(duration(FEEDS_REPRIEVE));
        }
    }

    fn watch_feed(&self, feed: &Node) -> Result<()> {
        let (mut lives, mut lookout) = (0, None);
        while self.clock.now() < self.cast.feeds_end {
            if let Some(next) = Lookout::open(&self.folder.join(record_name(feed, lives))) {
                (lives, lookout) = (lives + 1, Some(next));
            }
            if let Some(at) = lookout.as_mut().map_or(Ok(None), Lookout::look)? {
                self.sightings.lock().insert(feed.name.clone(), at);
            }
            thread::sleep(duration(LOOK_EVERY));
        }
        Ok(())
    }

    fn trouble_uplink(&self) -> Result<()> {
        for &mishap in &self.cast.uplink_mishaps {
            self.clock.sleep_until(mishap.at);
            let nodes = self.names_on(|host| self.cast.is_beyond_uplink(host));
            self.inflict(nodes, mishap, |on| self.set_link(Link::Rack(self.cast.troubled_rack), mishap.harm, on))?;
        }
        Ok(())
    }

    fn cut_together(&self) -> Result<()> {
        let Some((hosts, mishap)) = &self.cast.shared_cut else { return Ok(()) };
        self.clock.sleep_until(mishap.at);
        self.inflict(self.names_on(|host| hosts.contains(&host)), *mishap, |on| {
            let usual = hosts.iter().flat_map(|&host| usual_losses(&self.cast, Link::Host(host)));
            let losses: Vec<_> = usual.map(|(link, way, usual)| (link, way, if on { 1.0 } else { usual })).collect();
            self.network.set_losses(&losses)
        })
    }

    fn divert(&self, host: usize, mishap: Mishap) -> Result<()> {
        self.clock.sleep_until(mishap.at);
        self.inflict(self.names_on(|it| it == host), mishap, |on| set_detour(&self.network, host, mishap.harm, on))
    }

    fn meter_bottleneck(&self) -> Result<()> {
        let has_bottleneck = self.run.lock().bottleneck.is_some();
        let Some((link, direction, _)) = self.cast.narrow_link.filter(|_| has_bottleneck) else { return Ok(()) };
        let read_at = |time| {
            self.clock.sleep_until(time);
            let (now, traffic) = (self.clock.now(), self.network.traffic()?[&link]);
            io::Result::Ok((now, if direction == Direction::Up { traffic.up } else { traffic.down }.wire_bytes()))
        };
        let ((from, before), (until, after)) = (read_at(UNDER_WAY)?, read_at(self.cast.feeds_end)?);
        self.run.lock().carried_bits_per_s = Some((after - before) * 8 * SECOND as u64 / (until - from) as u64);
        Ok(())
    }

    /// The tapped desk's packets pass through this process, so it is starved whenever we are.
    fn watch_tap(&self) -> Result<()> {
        let Some(tapped_host) = self.cast.tapped_host else { return Ok(()) };
        let mut witness = Witness::new(self.clock)?;
        while self.clock.now() < self.cast.desks_end() {
            if let Some(span) = witness.watch() {
                let nodes = self.names_on(|host| host == tapped_host);
                self.run.lock().faults.push(Fault { nodes, harm: Harm::Starved, at_most: span, at_least: span });
            }
        }
        Ok(())
    }

    fn names_on(&self, is_wanted: impl Fn(usize) -> bool) -> Vec<String> {
        self.cast.nodes.iter().filter(|node| is_wanted(node.host)).map(|node| node.name.clone()).collect()
    }

    fn inflict(&self, nodes: Vec<String>, mishap: Mishap, mut set: impl FnMut(bool) -> io::Result<()>) -> Result<()> {
        let begun = self.clock.now();
        set(true)?;
        let in_force = self.clock.now();
        self.clock.sleep_until(begun + mishap.lasts);
        let lifting = self.clock.now();
        set(false)?;
        let (at_most, at_least) = ((begun, self.clock.now()), (in_force, lifting));
        let run = &mut *self.run.lock();
        let list =
            if matches!(mishap.harm, Harm::NoMulticast | Harm::Tunnel) { &mut run.detours } else { &mut run.faults };
        list.push(Fault { nodes, harm: mishap.harm, at_most, at_least });
        Ok(())
    }

    fn set_link(&self, link: Link, harm: Harm, on: bool) -> io::Result<()> {
        match harm {
            Harm::Congested => self.network.set_rate(link, Direction::Down, on.then_some(SLOW_PORT)),
            _ if !on => self.network.set_losses(&usual_losses(&self.cast, link)),
            Harm::Deaf => self.network.set_loss(link, Direction::Down, 1.0),
            Harm::Mute => self.network.set_loss(link, Direction::Up, 1.0),
            Harm::Lossy => {
                self.network.set_losses(&[Direction::Down, Direction::Up].map(|way| (link, way, HEAVY_LOSS)))
            }
            _ => self.network.cut(link),
        }
    }

    fn start(&self, node: &Node, number: u64) -> Result<Arc<Player>> {
        let started = self.clock.now();
        let orders = Orders {
            role: node.role.clone(),
            settings: self.settings(node).into_iter().map(|(key, value)| (key.into(), value)).collect(),
            seed: node.seed.wrapping_add(number),
            clock: self.clock,
            record: self.folder.join(record_name(node, number)),
        };
        let mut command = Command::new(env::current_exe()?);
        command.args(["client", &serde_json::to_string(&orders)?]);
        let process = Mutex::new(self.network.host(node.host).spawn(&mut command)?);
        Ok(Arc::new(Player { number, started, process }))
    }

    fn settings(&self, node: &Node) -> Vec<(&str, String)> {
        let mut settings = vec![
            ("groups", self.cast.groups.to_string()),
            ("first_group", "239.193.0.0".into()),
            ("port", "24000".into()),
        ];
        let cap = if node.role.is_feed() { "window_bytes" } else { "held_bytes" };
        settings.extend(node.memory_cap.map(|bytes| (cap, bytes.to_string())));
        settings.extend(node.socket_bytes.map(|bytes| ("socket_buffer_bytes", bytes.to_string())));
        if node.has_only_peers {
            let feeds = self.cast.nodes.iter().filter(|node| node.role.is_feed());
            let hosts: Vec<_> = feeds.map(|feed| self.network.host(feed.host).address().to_string()).collect();
            settings.push(("peers", hosts.join(",")));
        }
        match &self.keys {
            Some(keys) => {
                settings.extend(keys.file_for(node.standing).map(|file| ("key_file", file.display().to_string())))
            }
            None => settings.extend((node.standing != Standing::Member).then(|| ("bus", "another".into()))),
        }
        settings
    }

    fn end(&self, node: &Node, &Player { number, started, ref process }: &Player, how: Harm) -> Result<()> {
        let ending = self.clock.now();
        if how == Harm::Close {
            process.lock().terminate()?;
            // A node may be paused for longer than that, and again and again, for as long as faults are dealt.
            let is_paused_later = node.mishaps.iter().any(|it| it.harm == Harm::Pause && it.at > ending);
            let deadline = TIME_TO_EXIT + if is_paused_later { self.cast.feeds_end } else { ending };
            while process.lock().try_wait()?.is_none() && self.clock.now() < deadline {
                thread::sleep(duration(2 * MS));
            }
        }
        process.lock().crash()?;
        let status = process.lock().wait()?;
        // One that had only just been started may not have been listening for SIGTERM yet.
        let expected_signal = if how == Harm::Kill { SIGKILL } else { signal_hook::consts::SIGTERM };
        let is_feed = node.role.is_feed();
        let defaults = Config::default();
        self.run.lock().lives.push(Life {
            node: node.name.clone(),
            record: record_name(node, number),
            is_feed,
            is_stranger: node.standing != Standing::Member,
            memory_cap: node.memory_cap.unwrap_or(if is_feed { defaults.window_bytes } else { defaults.held_bytes }),
            started,
            ending,
            ended: self.clock.now(),
            was_killed: how == Harm::Kill,
            failure: (!status.success() && status.signal() != Some(expected_signal)).then(|| status.to_string()),
        });
        Ok(())
    }
}

fn record_name(node: &Node, number: u64) -> String {
    format!("{}.{number}", node.name)
}
