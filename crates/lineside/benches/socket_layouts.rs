//! Three ways for each of three processes on a host to receive its own 300 groups. Needs root.
//!
//! Over veth the kernel delivers on the sender's CPU, so the sender's time shows what delivery costs.

use std::net::{Ipv4Addr, SocketAddrV4, UdpSocket};
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::Duration;

use lineside::Config;
use lineside::transport::{Datagram, Destination, Group, Multicast, Purpose, Transport};
use lineside_testnet::Network;
use nix::sys::epoll::{Epoll, EpollCreateFlags, EpollEvent, EpollFlags};
use nix::time::ClockId;
use socket2::{Domain, Socket, Type};

const PACKETS: usize = 180_000;

fn cpu_us() -> f64 {
    Duration::from(ClockId::CLOCK_THREAD_CPUTIME_ID.now().unwrap()).as_secs_f64() * 1e6
}

/// Returns a function that reads everything waiting, and counts it.
fn receiver(layout: &str, groups: Vec<Group>) -> Box<dyn FnMut() -> usize> {
    let addresses = Config::default().addresses();
    if layout == "holders and a filter" {
        let mut transport = Multicast::open(&Config::default()).unwrap();
        groups.iter().for_each(|&group| transport.join(group).unwrap());
        transport.settle();
        return Box::new(move || {
            (0..).map(|_| transport.receive(&mut |_, _| ()).unwrap()).take_while(|&n| n > 0).sum()
        });
    }
    let unfiltered = layout == "holders, no filter";
    let epoll = Epoll::new(EpollCreateFlags::empty()).unwrap();
    let open = |(index, twenty): (usize, &[Group])| {
        let socket = Socket::new(Domain::IPV4, Type::DGRAM.nonblocking(), None).unwrap();
        socket.set_reuse_address(true).unwrap();
        socket.set_multicast_all_v4(unfiltered).unwrap();
        socket.set_recv_buffer_size(4 << 20).unwrap();
        if !unfiltered || index == 0 {
            socket.bind(&SocketAddrV4::new(Ipv4Addr::UNSPECIFIED, addresses.port).into()).unwrap();
            epoll.add(&socket, EpollEvent::new(EpollFlags::EPOLLIN, index as u64)).unwrap();
        }
        for &group in twenty {
            socket.join_multicast_v4(&addresses.address(group), &Ipv4Addr::UNSPECIFIED).unwrap();
        }
        UdpSocket::from(socket)
    };
    let sockets: Vec<_> = groups.chunks(20).enumerate().map(open).collect();
    Box::new(move || {
        let (mut ready, mut buffer) = ([EpollEvent::empty(); 64], [0; 1472]);
        let count = epoll.wait(&mut ready, 0u8).unwrap();
        let drain =
            |it: &EpollEvent| (0..).take_while(|_| sockets[it.data() as usize].recv(&mut buffer).is_ok()).count();
        ready[..count].iter().map(drain).sum()
    })
}

fn main() {
    for layout in ["holders and a filter", "holders, no filter", "a socket per 20 groups"].repeat(3) {
        let (network, done) = (Network::with_hosts(2).unwrap(), AtomicBool::new(false));
        let listen = |process: u16| {
            let mut read = receiver(layout, (0..300).map(|n| Group(3 * n + process)).collect());
            let (before, mut packets) = (cpu_us(), 0);
            while !done.load(Ordering::Relaxed) {
                thread::sleep(Duration::from_millis(1));
                packets += read();
            }
            (packets, cpu_us() - before)
        };
        let send = || {
            let mut transport = Multicast::open(&Config::default()).unwrap();
            thread::sleep(Duration::from_millis(300));
            let before = cpu_us();
            for first in (0..PACKETS).step_by(50) {
                let to = |n| Destination::Group(Group(((first + n) * 7 % 900) as u16));
                transport.send(
                    &[(); 50]
                        .iter()
                        .enumerate()
                        .map(|(n, ())| Datagram { to: to(n), purpose: Purpose::Data, bytes: &[0; 1400] })
                        .collect::<Vec<_>>(),
                );
            }
            let spent = cpu_us() - before;
            thread::sleep(Duration::from_millis(20));
            done.store(true, Ordering::Relaxed);
            spent
        };
        thread::scope(|scope| {
            let (network, listen) = (&network, &listen);
            let listeners = [0, 1, 2].map(|process| scope.spawn(move || network.host(1).run(|| listen(process))));
            let sending = network.host(0).run(send) / PACKETS as f64;
            let (packets, reading) = listeners.map(|listener| listener.join().unwrap())[0];
            let reading = reading / (PACKETS / 3) as f64;
            println!(
                "{layout}: send and deliver {sending:.2} us a packet; read {reading:.2} us a wanted packet ({packets} read)"
            );
        });
    }
}
