//! Ports and switches on loopback addresses, standing for ten machines.

use std::net::SocketAddrV4;
use std::sync::Arc;
use std::time::{Duration, Instant};

use lineside::transport::{BATCH, Datagram, Destination, Group, Purpose, Transport};
use lineside_fabric::{Layout, Port, Role, RunningSwitch, Statistics, Switch};
use lineside_workload::{Plan, Scale, Workload};

const DATA: Group = Group(5);
/// Everybody joins this. It takes the same path as other traffic, and so shows when that has all arrived.
const MARKER: Group = Group(6);

const RELAYS: usize = 4;
const PUBLISHERS: usize = 2;
const DESKS: usize = 4;

/// Two blocks of two stripes, and a machine for each host. Desks 0 and 1 share a rack, and 0 and 2 a block.
struct Bed {
    switches: Vec<RunningSwitch>,
    publishers: Vec<Port>,
    desks: Vec<Port>,
    markers: u32,
}

impl Bed {
    fn new(faults: &str, members: &[usize]) -> Self {
        let text = format!(
            "duration_s = 1\nfeed = [{{ name = 'f', publishers = 2, racks = [0, 0], topics = 8, rate = 8 }}]\n\
             desks = [{{ name = 'd', count = 4, racks = [1, 2], topics = 8 }}]\nfault = [{faults}]"
        );
        let plan = Plan::new(&Workload::parse(&text).unwrap(), Scale::default());
        let roles = [&[Role::Relay; RELAYS][..], &[Role::Publishers; PUBLISHERS], &[Role::Desks; DESKS]].concat();
        let switches: Vec<_> = roles.iter().map(|_| Switch::bind("127.0.0.1:0".parse().unwrap()).unwrap()).collect();
        let machines: Vec<_> = switches.iter().map(|switch| switch.address().unwrap()).zip(roles).collect();
        let layout = Arc::new(Layout::across(&plan, &machines, 2).unwrap());
        let attach = |host| Port::attach(machines[layout.home_of(host).unwrap()].0, host, 1 << 20).unwrap();
        let start = |(index, switch): (usize, Switch)| switch.start(&plan, &layout, index, 0).unwrap();
        let mut bed = Self {
            switches: switches.into_iter().enumerate().map(start).collect(),
            publishers: (0..PUBLISHERS).map(attach).collect(),
            desks: (PUBLISHERS..PUBLISHERS + DESKS).map(attach).collect(),
            markers: 0,
        };
        for (index, desk) in bed.desks.iter_mut().enumerate() {
            desk.join(MARKER).unwrap();
            if members.contains(&index) {
                desk.join(DATA).unwrap();
            }
            desk.settle();
        }
        bed.gather();
        bed
    }

    /// The numbers that each desk has been sent by publisher 0 since the last call.
    fn gather(&mut self) -> Vec<Vec<u32>> {
        self.markers += 1;
        let marker = u32::MAX - self.markers;
        let give_up = Instant::now() + Duration::from_secs(60);
        let mut heard = vec![Vec::new(); self.desks.len()];
        while !heard.iter().all(|numbers| numbers.contains(&marker)) {
            assert!(Instant::now() < give_up, "a desk hears nothing");
            send(&mut self.publishers[0], Destination::Group(MARKER), marker);
            std::thread::sleep(Duration::from_millis(5));
            for (desk, numbers) in self.desks.iter_mut().zip(&mut heard) {
                numbers.extend(receive(desk).into_iter().map(|(_, number)| number));
            }
        }
        heard.iter_mut().for_each(|numbers| numbers.retain(|&number| number < u32::MAX / 2));
        heard
    }

    fn multicast(&mut self, count: u32) -> Vec<Vec<u32>> {
        (0..count).for_each(|number| send(&mut self.publishers[0], Destination::Group(DATA), number));
        self.gather()
    }

    fn stop(self) -> Vec<Statistics> {
        self.switches.into_iter().map(RunningSwitch::stop).collect()
    }
}

fn send(port: &mut Port, to: Destination, number: u32) {
    port.send(&[Datagram { to, purpose: Purpose::Data, bytes: &number.to_le_bytes() }]);
}

fn receive(port: &mut Port) -> Vec<(SocketAddrV4, u32)> {
    let mut heard = Vec::new();
    let mut deliver = |from, bytes: &[u8]| heard.push((from, u32::from_le_bytes(bytes.try_into().unwrap())));
    while port.receive(&mut deliver).unwrap() > 0 {}
    heard
}

#[test]
fn multicast_reaches_members_in_order_and_travels_only_towards_them() {
    let mut bed = Bed::new("", &[2]);
    assert_eq!(bed.multicast(100), [vec![], vec![], (0..100).collect(), vec![]]);

    let statistics = bed.stop();
    let carried = |switch: usize| statistics[switch].trunk_packets_in as i64;
    // The first stripe's relay for the other block had the markers, at most. The other stripe had nothing.
    assert!(carried(0) - carried(2) > 50, "{} and {}", carried(0), carried(2));
    assert_eq!([carried(1), carried(3)], [0, 0]);
    assert_eq!(statistics.iter().map(|switch| switch.dropped_by_fabric).sum::<u64>(), 0);
}

#[test]
fn a_port_reads_in_batches_and_says_how_long_each_packet_waited() {
    const LEFT_FOR: Duration = Duration::from_millis(50);
    let mut bed = Bed::new("", &[0]);
    let datagram = Datagram { to: Destination::Group(DATA), purpose: Purpose::Data, bytes: &[0; 5] };
    let sent_at = Instant::now();
    bed.publishers[0].send(&[datagram; 10 * BATCH]);
    let (desk, mut waits) = (&mut bed.desks[0], Vec::new());
    while waits.len() < 10 * BATCH {
        assert!(sent_at.elapsed() < Duration::from_secs(60), "only {} came", waits.len());
        desk.wait(Duration::from_secs(1)).unwrap();
        std::thread::sleep(LEFT_FOR);
        let read = desk.receive_timed(&mut |_, bytes, waited| waits.extend((bytes.len() == 5).then_some(waited)));
        assert!(read.unwrap() < BATCH * 3 / 2);
    }
    assert!((LEFT_FOR..=sent_at.elapsed()).contains(waits.iter().max().unwrap()), "{waits:?}");
}

#[test]
fn a_port_that_is_not_read_reports_its_overflow() {
    let mut bed = Bed::new("", &[0, 1]);
    let datagram = Datagram { to: Destination::Group(DATA), purpose: Purpose::Data, bytes: &[0; 1400] };
    let give_up = Instant::now() + Duration::from_secs(60);
    // The first desk's neighbour shows how much has come. It is twice what a port's socket can hold.
    let mut bytes_heard = 0;
    while bytes_heard < 4 << 20 {
        assert!(Instant::now() < give_up, "only {bytes_heard} bytes came");
        bed.publishers[0].send(&[datagram; 10]);
        bed.desks[1].wait(Duration::from_secs(1)).unwrap();
        while bed.desks[1].receive(&mut |_, bytes| bytes_heard += bytes.len()).unwrap() > 0 {}
    }
    // A gap shows only when a packet from after it is read.
    while bed.desks[0].overflow_drops() == 0 {
        assert!(Instant::now() < give_up, "no overflow was reported");
        while bed.desks[0].receive(&mut |_, _| {}).unwrap() > 0 {}
        bed.publishers[0].send(&[datagram]);
        bed.desks[0].wait(Duration::from_secs(1)).unwrap();
    }
}

#[test]
fn a_reply_finds_its_way_back() {
    let mut bed = Bed::new("", &[]);
    let (publisher, desk) = (&mut bed.publishers[1], &mut bed.desks[3]);
    let hear = |port: &mut Port, number| loop {
        port.wait(Duration::from_secs(60)).unwrap();
        let heard = receive(port);
        assert!(!heard.is_empty(), "nothing came");
        if let Some(&(from, _)) = heard.iter().find(|&&(_, heard)| heard == number) {
            break from;
        }
    };
    send(publisher, Destination::Peer(desk.local_address()), 1);
    let asker = hear(desk, 1);
    assert_eq!(asker, publisher.local_address());
    send(desk, Destination::Peer(asker), 2);
    assert_eq!(hear(publisher, 2), desk.local_address());
}

#[test]
fn a_rack_on_two_machines_loses_the_same_packets_and_two_hosts_do_not() {
    let faults = "{ kind = 'link', on = 'racks', pick = [1, 1], loss = 0.5 }, \
                  { kind = 'link', on = 'd', pick = [2, 3], loss = 0.5 }";
    let heard = Bed::new(faults, &[0, 1, 2, 3]).multicast(100);
    assert!(heard.iter().all(|numbers| (15..85).contains(&numbers.len())), "{heard:?}");
    assert_eq!(heard[0], heard[1]);
    assert_ne!(heard[2], heard[3]);
}

#[test]
fn losing_one_desk_s_machine_leaves_the_others_connected() {
    let mut bed = Bed::new("", &[0, 1, 2, 3]);
    bed.switches.remove(RELAYS + PUBLISHERS).stop();
    bed.desks.remove(0);
    assert_eq!(bed.multicast(100), vec![(0..100).collect::<Vec<_>>(); 3]);
}
