//! A subscriber whose groups are spread over several sockets, against the real kernel.

use std::sync::atomic::{AtomicU32, Ordering::SeqCst};

use lineside_testnet::{Namespace, PATIENCE};
use nix::sched::{CpuSet, sched_getcpu, sched_setaffinity};
use nix::unistd::Pid;

use super::*;
use crate::clock;
use crate::transport::{BATCH, Purpose};

const GROUPS: u16 = 40;

/// One such buffer holds under 200 of the tests' datagrams.
const BUFFER_BYTES: usize = 200 << 10;

struct Bus {
    desk: Multicast,
    feed: Multicast,
}

fn config() -> Config {
    Config { interface: Some("lo".into()), socket_buffer_bytes: BUFFER_BYTES, ..Config::default() }
}

fn until(what: &str, mut is_done: impl FnMut() -> bool) {
    let started = clock::now();
    while !is_done() {
        assert!(clock::now() - started < PATIENCE, "{what}");
        std::thread::yield_now();
    }
}

/// Sends a number to a group that has nothing to do with its neighbours'.
fn send(feed: &mut Multicast, number: u32) {
    send_to(feed, Group(1 + (number * 7 % u32::from(GROUPS)) as u16), number);
}

fn send_to(feed: &mut Multicast, group: Group, number: u32) {
    let bytes = &[&[0][..], &number.to_be_bytes(), &[0; 1300]].concat();
    feed.send(&[Datagram { to: Destination::Group(group), purpose: Purpose::Data, bytes }]);
}

fn read(desk: &mut Multicast, numbers: &mut Vec<u32>) -> usize {
    desk.receive(&mut |_, bytes| numbers.push(u32::from_be_bytes(bytes[1..5].try_into().unwrap()))).unwrap()
}

/// The kernel keeps the order of what one CPU sends.
fn stay_on_this_cpu() {
    let mut cpus = CpuSet::new();
    cpus.set(sched_getcpu().unwrap()).unwrap();
    sched_setaffinity(Pid::from_raw(0), &cpus).unwrap();
}

impl Bus {
    fn new() -> Self {
        let mut bus = Self {
            desk: Multicast::open_for_subscriber(&config()).unwrap(),
            feed: Multicast::open(&config()).unwrap(),
        };
        bus.desk.coalescing = Coalescing::Never;
        (1..=GROUPS).for_each(|group| bus.desk.join(Group(group)).unwrap());
        bus.desk.settle();
        // The kernel begins to stamp arrivals a moment after the host's first socket has asked for that.
        until("no datagram has a time", || {
            let mut wait = None;
            send(&mut bus.feed, 0);
            until("nothing came", || {
                std::thread::sleep(Duration::from_millis(2));
                bus.desk.receive_timed(&mut |_, _, waited| wait = Some(waited)).unwrap() > 0
            });
            wait >= Some(Duration::from_millis(1))
        });
        bus
    }

    fn spread_over(sockets: usize) -> Self {
        let mut bus = Self::new();
        bus.desk.spread_over(sockets).unwrap();
        bus.await_joins();
        bus
    }

    fn await_joins(&self) {
        until("it is still joining", || self.desk.joiner.is_idle());
    }

    fn read_until(&mut self, last: u32) -> Vec<u32> {
        let mut numbers = Vec::new();
        until("the last never came", || read(&mut self.desk, &mut numbers) < BATCH && numbers.contains(&last));
        numbers
    }

    fn sockets(&mut self) -> Option<usize> {
        read(&mut self.desk, &mut Vec::new());
        self.desk.merger.as_ref().map(Merger::sockets)
    }
}

#[test]
fn a_busy_desk_that_stalls_loses_none_of_what_would_overflow_one_socket_and_reads_it_in_order() {
    Namespace::new().unwrap().run(|| {
        let mut bus = Bus::new();
        bus.desk.tend();
        assert_eq!(bus.sockets(), None, "a calm desk has one socket");
        bus.desk.demand.as_mut().unwrap().datagrams = usize::MAX / 2;
        bus.desk.tend();
        bus.await_joins();
        stay_on_this_cpu();
        (0..1200).for_each(|number| send(&mut bus.feed, number));
        assert_eq!(bus.read_until(1199), Vec::from_iter(0..1200));
        assert_eq!((bus.sockets(), bus.desk.counters().kernel_drops), (Some(16), 0));
    });
}

/// The sender waits for each burst to be read, so a datagram that was kept in hand with no sign of it would stop both.
#[test]
fn what_comes_while_the_sockets_are_being_read_keeps_its_order_and_keeps_the_descriptor_readable() {
    const COUNT: u32 = 30_000;
    Namespace::new().unwrap().run(|| {
        let (Bus { mut desk, mut feed }, taken) = (Bus::spread_over(8), AtomicU32::new(0));
        std::thread::scope(|scope| {
            scope.spawn(|| {
                stay_on_this_cpu();
                for number in 0..COUNT {
                    until("the desk has stopped", || number % 100 > 0 || taken.load(SeqCst) == number);
                    send(&mut feed, number);
                }
            });
            let mut numbers = Vec::new();
            while numbers.len() < COUNT as usize {
                assert_eq!(sys::wait_readable([desk.as_fd()], PATIENCE).unwrap(), [true], "after {}", numbers.len());
                read(&mut desk, &mut numbers);
                taken.store(numbers.len() as u32, SeqCst);
            }
            assert_eq!(numbers.iter().zip(0..).find(|(number, place)| *number != place), None);
        });
        read(&mut desk, &mut Vec::new());
        assert_eq!(sys::wait_readable([desk.as_fd()], Duration::ZERO).unwrap(), [false], "it would never sleep");
    });
}

#[test]
fn what_waits_in_its_sockets_is_not_lost_as_their_number_changes_and_at_one_it_reads_as_before() {
    Namespace::new().unwrap().run(|| {
        let mut bus = Bus::new();
        stay_on_this_cpu();
        for sockets in [4, 16, 1, 8, 1] {
            (0..50).for_each(|number| send(&mut bus.feed, number));
            // The feed's own socket hears all that the host does, so these are in the desk's by then.
            let mut echoes = Vec::new();
            until("they never came", || read(&mut bus.feed, &mut echoes) < BATCH && echoes.ends_with(&[48, 49]));
            bus.desk.spread_over(sockets).unwrap();
            bus.await_joins();
            (50..100).for_each(|number| send(&mut bus.feed, number));
            assert_eq!(bus.read_until(99), Vec::from_iter(0..100));
            assert_eq!(bus.sockets(), Some(if sockets > 1 { sockets } else { 0 }), "old sockets are still read");
        }
        bus.desk.tend();
        assert_eq!(bus.sockets(), None);
        (0..100).for_each(|number| send(&mut bus.feed, number));
        assert_eq!(bus.read_until(99), Vec::from_iter(0..100));
    });
}

#[test]
fn it_hears_the_groups_that_it_joins_later_and_not_those_that_it_leaves_a_neighbours_or_unicast() {
    Namespace::new().unwrap().run(|| {
        let mut bus = Bus::spread_over(2);
        stay_on_this_cpu();
        // These need more sockets.
        (100..200).for_each(|group| bus.desk.join(Group(group)).unwrap());
        bus.desk.leave(Group(1)).unwrap();
        bus.desk.change_soon(Membership::Remind(Group(150), None)).unwrap();
        bus.desk.settle();
        bus.await_joins();
        [1, 99].into_iter().for_each(|group| bus.feed.join(Group(group)).unwrap());
        let stranger = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
        stranger.send_to(&[0; 5], (Ipv4Addr::LOCALHOST, bus.desk.addresses.port)).unwrap();
        (1..200).for_each(|group| send_to(&mut bus.feed, Group(group), group.into()));
        assert_eq!(bus.read_until(199), Vec::from_iter((2..=GROUPS.into()).chain(100..200)));
    });
}

#[test]
fn an_overflow_of_one_of_its_sockets_is_counted_and_stays_so() {
    Namespace::new().unwrap().run(|| {
        let mut bus = Bus::spread_over(8);
        assert_eq!(bus.sockets(), Some(8));
        stay_on_this_cpu();
        (0..1000).for_each(|number| send_to(&mut bus.feed, Group(1), number));
        send_to(&mut bus.feed, Group(2), 1000);
        let mut numbers = Vec::new();
        until("the socket never filled", || bus.desk.counters().kernel_drops > 500);
        read(&mut bus.desk, &mut numbers);
        assert!(!bus.desk.has_room_to_spare());
        numbers.extend(bus.read_until(1000));
        bus.desk.spread_over(1).unwrap();
        bus.await_joins();
        bus.sockets();
        bus.desk.tend();
        let SocketCounters { kernel_drops, overflow_drops, .. } = bus.desk.counters();
        assert_eq!((bus.sockets(), kernel_drops), (None, 1001 - numbers.len() as u64));
        assert!((500..=kernel_drops).contains(&overflow_drops), "{overflow_drops} of {kernel_drops}");
    });
}
