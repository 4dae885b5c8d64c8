//! A catalog that gives two topics of state one name, as no honest publisher's does.

use std::net::{Ipv4Addr, SocketAddrV4};
use std::time::Duration;

use lineside_proto::{Destination, Instant, Publisher, Settings, Subscriber};
use lineside_state::{Change, Keeper, Pace, Watches};

const DESK: SocketAddrV4 = SocketAddrV4::new(Ipv4Addr::new(192, 0, 2, 2), 5000);

struct Scene {
    now: Instant,
    feeds: Vec<(Publisher, Keeper)>,
    desk: Subscriber,
    watches: Watches,
}

impl Scene {
    fn start_feed(&mut self, topics: &[&str]) {
        let seed = [self.feeds.len() as u8; 32];
        let mut publisher = Publisher::new(Settings::default(), "box", seed, self.now).unwrap();
        let mut keeper = Keeper::new(1 << 20, Settings::default().window);
        topics.iter().for_each(|topic| _ = keeper.declare(self.now, &mut publisher, topic).unwrap());
        publisher.mark_complete();
        self.feeds.push((publisher, keeper));
    }

    fn put(&mut self, topic: &str) {
        let ((publisher, keeper), mut payload) = (&mut self.feeds[0], Vec::new());
        Change { key: "N17", value: Some(b"clear") }.write(&mut payload);
        let id = keeper.declare(self.now, publisher, topic).unwrap();
        keeper.change((self.now, self.now), publisher, id, &payload).unwrap();
    }

    /// On its way to the desk, `signal.south` becomes `signal.north`.
    fn run(&mut self, millis: u64) {
        let (Self { now, feeds, desk, watches }, buffer) = (self, &mut [0; 1472]);
        for _ in 0..millis {
            *now += Duration::from_millis(1);
            for (port, (publisher, keeper)) in (0..).zip(feeds.iter_mut()) {
                keeper.tend(*now, publisher);
                while let Some(sent) = publisher.poll_transmit(*now, buffer) {
                    while let Some(at) = buffer[..sent.len].windows(5).position(|it| it == b"south") {
                        buffer[at..at + 5].copy_from_slice(b"north");
                    }
                    desk.handle_datagram(*now, SocketAddrV4::new(*DESK.ip(), port), &buffer[..sent.len]);
                }
            }
            desk.note_drained(*now);
            while let Some(sent) = desk.poll_transmit(*now, buffer) {
                let Destination::Peer(to) = sent.to else { unreachable!() };
                feeds[usize::from(to.port())].0.handle_datagram(*now, DESK, &buffer[..sent.len]);
            }
            while desk.poll_membership().is_some() {}
            let events = desk.events(*now).map(|event| watches.handle_event(*now, desk, event)).count();
            desk.consume_events(events);
            watches.tend(*now, desk);
            watches.consume_updates(watches.updates().len());
        }
    }
}

#[test]
fn two_topics_of_one_name_do_not_panic_a_watcher() {
    let now = Instant::from_nanos(1 << 40);
    let (mut desk, mut watches) =
        (Subscriber::new(Settings::default(), [9; 32], now).unwrap(), Watches::new(Pace::Every));
    watches.watch(now, &mut desk, "signal.>", &[]).unwrap();
    let mut scene = Scene { now, feeds: Vec::new(), desk, watches };
    scene.start_feed(&["signal.north", "signal.south"]);
    scene.run(500);
    // A younger life of the same name, without the topic, has the stream removed. `unwatch` would do as well.
    scene.start_feed(&[]);
    scene.run(500);
    scene.put("signal.north");
    scene.run(100);
}
