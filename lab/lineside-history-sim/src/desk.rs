//! The desk: a live subscriber, a follower, and their connections to histories.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io::{self, ErrorKind};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use lineside_history::Bookmark;
use lineside_history::follow::{
    Clocks, Dialler, Errand, Follower, Limits, Peer, Plan, Step, Surroundings, TEND_EVERY, Visit,
};
use lineside_history::store::{Session, Store};
use lineside_history::wire::{Connection, Reply, Request};
use lineside_proto::{Group, Instant, Rights, Settings, Subscriber};

/// What a connection can reach at this moment.
#[derive(Default)]
pub(crate) struct Reach {
    pub now: Instant,
    /// Each process by its epoch, with the time of its birth.
    pub stores: BTreeMap<u64, (Arc<Store>, Instant)>,
    /// How many more steps the desk's visits may take in this tick.
    pub steps: u32,
}

#[derive(Clone, Default)]
pub(crate) struct Network(pub Arc<Mutex<Reach>>);

struct Line {
    network: Network,
    epoch: u64,
    session: Session,
    first_reply: Option<Reply>,
}

/// A visit that runs a few steps ahead of the follower, as one on a thread does.
struct Ahead {
    visit: Visit,
    network: Network,
    ready: VecDeque<Step>,
}

struct Around<'a> {
    live: &'a Subscriber,
    network: &'a Network,
}

pub(crate) struct Desk {
    pub live: Subscriber,
    pub follower: Follower,
    pub groups: BTreeSet<Group>,
    pub opened_at: Instant,
    tended_at: Instant,
}

impl Network {
    fn store(&self, epoch: u64) -> io::Result<(Arc<Store>, Duration)> {
        let reach = self.0.lock().unwrap();
        let (store, born_at) = reach.stores.get(&epoch).ok_or(ErrorKind::TimedOut)?;
        Ok((Arc::clone(store), reach.now - *born_at))
    }
}

impl Dialler for Network {
    fn dial(&mut self, peer: &Peer) -> io::Result<Box<dyn Connection>> {
        let session = Session::new(self.store(peer.epoch)?.0);
        Ok(Box::new(Line { network: self.clone(), epoch: peer.epoch, session, first_reply: None }))
    }

    fn now(&self) -> Instant {
        self.0.lock().unwrap().now
    }
}

impl Connection for Line {
    fn ask(&mut self, request: &Request) -> io::Result<()> {
        self.first_reply = Some(self.session.answer(self.network.store(self.epoch)?.1, request.clone())?);
        Ok(())
    }

    fn reply(&mut self) -> io::Result<Reply> {
        self.network.store(self.epoch)?;
        self.first_reply.take().map_or_else(|| Ok(self.session.go_on()?.expect("a reply is owed")), Ok)
    }
}

impl Surroundings for Around<'_> {
    fn start(&mut self, plan: Plan) -> Box<dyn Errand> {
        Box::new(Ahead { visit: Visit::new(plan), network: self.network.clone(), ready: VecDeque::new() })
    }

    fn is_published(&self, topic: &str) -> bool {
        self.live.is_published(topic)
    }

    fn histories_with(&self, pattern: &str) -> Vec<(String, bool)> {
        self.live.histories_with(pattern).map(|(name, is_feed)| (name.to_owned(), is_feed)).collect()
    }
}

impl Errand for Ahead {
    fn poll(&mut self) -> Option<Step> {
        while self.ready.len() < 4 && self.network.0.lock().unwrap().steps > 0 {
            let Some(step) = self.visit.step(&mut self.network) else { break };
            self.network.0.lock().unwrap().steps -= 1;
            self.ready.push_back(step);
        }
        self.ready.pop_front()
    }
}

impl Desk {
    pub fn open(
        bookmark: Bookmark,
        clocks: Clocks,
        settings: &Settings,
        limits: Limits,
        rights: Option<Arc<Rights>>,
        seed: [u8; 32],
    ) -> Self {
        let (now, patterns) = (clocks.monotonic, bookmark.patterns().to_vec());
        let (follower, rewind_to) = Follower::new(bookmark, clocks, settings.behind_after, limits);
        let mut live = Subscriber::new(settings.clone(), seed, now).unwrap();
        rights.into_iter().for_each(|it| live.set_rights(now, it));
        live.leave_past_to_histories();
        patterns.iter().for_each(|pattern| _ = live.subscribe(now, pattern, now - rewind_to).unwrap());
        Self { live, follower, groups: BTreeSet::from([Group::CONTROL]), opened_at: now, tended_at: now }
    }

    /// Moves the follower on to its next event, as the library does.
    pub fn advance(&mut self, now: Instant, network: &Network) -> bool {
        self.live.check_freshness(now);
        for _ in 0..self.live.notices() * usize::from(!self.follower.is_hungry()) {
            self.take_live(now);
        }
        loop {
            if self.follower.is_hungry() && now - self.tended_at >= TEND_EVERY {
                self.tended_at = now;
                self.follower.set_peers(self.live.acquaintances(now).map(Peer::from).collect());
                let lag = self.live.lag(now).unwrap_or_default();
                self.follower.tend(now, lag, &mut Around { live: &self.live, network });
                self.report(now);
            }
            let mut count = 0;
            self.follower.note_poll();
            while count < 16 && self.follower.is_hungry() {
                if !self.take_live(now) {
                    self.follower.note_none_waits();
                    break;
                }
                self.follower.digest(now, &mut Around { live: &self.live, network });
                count += 1;
            }
            let has_event = self.follower.advance(now, &mut Around { live: &self.live, network });
            if has_event || count == 0 {
                return has_event;
            }
        }
    }

    pub fn report(&mut self, now: Instant) {
        let (handover, readings) = self.follower.handover(now);
        self.live.note_handover(now, handover, readings);
    }

    /// Says whether there was an event.
    fn take_live(&mut self, now: Instant) -> bool {
        let Some(event) = self.live.events(now).next() else { return false };
        let needs_peers = self.follower.take_live(now, event);
        self.live.consume_events(1);
        if needs_peers {
            self.follower.set_peers(self.live.acquaintances(now).map(Peer::from).collect());
        }
        true
    }
}
