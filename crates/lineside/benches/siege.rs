//! What an attacker costs honest desks, on kernel multicast between namespaces, with a bus key and 1% loss.
//!
//! `cargo bench -p lineside --bench siege [-- ROUNDS]`, as root. Attacks take turns, so that noise falls on all alike.
//! One stall of the machine decides a whole round's p99.9, so that of the round's median quarter second is shown too.

use std::net::{SocketAddrV4, UdpSocket};
use std::thread;
use std::time::{Duration, Instant};

use hdrhistogram::Histogram;
use lineside::transport::{Datagram, Destination, Multicast, Purpose, Transport};
use lineside::{Config, Event, Publisher, Subscriber};
use lineside_proto::wire::{Body, List, Nak, Packet};
use lineside_proto::{self as proto, Membership, Transmit, trace};
use lineside_seal::{Keyring, Opener, Route, Sealer};
use lineside_testnet::{Direction, Link, Network};

const DESKS: usize = 3;
const MESSAGES_PER_SECOND: u32 = 100_000;
const ATTACKS_PER_SECOND: u32 = 100_000;
/// Between namespaces the sender pays for every copy, and one core cannot keep up.
const JUNK_SENDERS: u32 = 2;
const WARM_UP: Duration = Duration::from_secs(1);
const LENGTH: Duration = Duration::from_secs(4);
const SLICE: Duration = Duration::from_millis(250);
const SLICES: usize = ((LENGTH.as_millis() - WARM_UP.as_millis()) / SLICE.as_millis()) as usize;
const COUNTED: u64 = (LENGTH.as_secs() - WARM_UP.as_secs()) * MESSAGES_PER_SECOND as u64;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Attack {
    /// The attacker's host is one more desk, as it is in every case.
    None,
    /// Full-sized datagrams that name the right key, to the control group: they reach the publisher and every desk.
    Junk,
    /// A desk that has the key asks for the newest packet again and again.
    Naks,
}

fn main() {
    let rounds = std::env::args().find_map(|argument| argument.parse().ok()).unwrap_or(5);
    let (keys, file) = (Keyring::generate(), tempfile::NamedTempFile::new().unwrap());
    std::fs::write(&file, keys.to_secret_text()).unwrap();
    let config = Config { key_file: Some(file.path().into()), ..Config::default() };
    let network = Network::with_hosts(DESKS + 2).unwrap();
    (1..=DESKS).for_each(|desk| network.set_loss(Link::Host(desk), Direction::Down, 0.01).unwrap());

    println!("attack  attacks/s  repairs/s  undelivered  worst desk: p50 µs  p99.9 µs  in its median slice");
    for attack in [Attack::None, Attack::Junk, Attack::Naks].repeat(rounds) {
        let (start, network, config, keys) = (Instant::now(), &network, &config, &keys);
        thread::scope(|scope| {
            let desks = (1..=DESKS).map(|host| scope.spawn(move || network.host(host).run(|| listen(config, start))));
            let desks: Vec<_> = desks.collect();
            let attacker = scope.spawn(move || network.host(DESKS + 1).run(|| besiege(attack, config, keys, start)));
            let publisher = network.host(0).run(|| publish(config, start));
            let repairs = publisher.counters().repairs_sent;
            let (latencies, typical): (Vec<_>, Vec<_>) = desks.into_iter().map(|desk| desk.join().unwrap()).unzip();
            let worst = |share| latencies.iter().map(|desk| desk.value_at_quantile(share)).max().unwrap();
            let undelivered: u64 = latencies.iter().map(|desk| COUNTED - desk.len()).sum();
            let [attacks, repairs] = [attacker.join().unwrap(), repairs].map(|count| count / LENGTH.as_secs());
            let name = format!("{attack:?}");
            let (p50, p999, typical) = (worst(0.5), worst(0.999), typical.into_iter().max().unwrap());
            println!("{name:6} {attacks:10} {repairs:10} {undelivered:12} {p50:19} {p999:9} {typical:20}");
        });
    }
}

/// Each message says when it was due. The publisher is returned, to go on repairing.
fn publish(config: &Config, start: Instant) -> Publisher {
    let publisher = Publisher::open(config, "feed").unwrap();
    let topics: Vec<_> = (0..4).map(|number| publisher.declare(&format!("track.{number}")).unwrap()).collect();
    let mut message = [0; 240];
    for (number, topic) in (0..).zip(topics.iter().cycle()) {
        let due = Duration::from_secs(number) / MESSAGES_PER_SECOND;
        if due >= LENGTH {
            break;
        }
        thread::sleep(due.saturating_sub(start.elapsed()));
        message[..16].copy_from_slice(&due.as_micros().to_le_bytes());
        publisher.publish(*topic, &message).unwrap();
    }
    publisher
}

/// Returns all the latencies, and the p99.9 of the median slice.
fn listen(config: &Config, start: Instant) -> (Histogram<u64>, u64) {
    let mut slices = vec![Histogram::<u64>::new(3).unwrap(); SLICES];
    let (mut subscriber, mut latencies) = (Subscriber::open(config).unwrap(), Histogram::new(3).unwrap());
    subscriber.subscribe(">").unwrap();
    while latencies.len() < COUNTED && start.elapsed() < LENGTH + config.window {
        let events = subscriber.poll(WARM_UP).unwrap();
        let now = start.elapsed().as_micros();
        for event in events {
            let Event::Message(message) = event else { continue };
            let due = u128::from_le_bytes(*message.payload.first_chunk().unwrap());
            if due >= WARM_UP.as_micros() {
                latencies.record((now - due) as u64).unwrap();
                slices[((due - WARM_UP.as_micros()) / SLICE.as_micros()) as usize].record((now - due) as u64).unwrap();
            }
        }
    }
    let mut tails: Vec<_> = slices.iter().map(|slice| slice.value_at_quantile(0.999)).collect();
    (latencies, *tails.select_nth_unstable(SLICES / 2).1)
}

/// Returns how many hostile datagrams were sent.
fn besiege(attack: Attack, config: &Config, keys: &Keyring, start: Instant) -> u64 {
    thread::scope(|scope| {
        let senders = if attack == Attack::Junk { JUNK_SENDERS } else { 0 };
        let senders: Vec<_> = (0..senders).map(|_| scope.spawn(|| send_junk(config, keys, start))).collect();
        let naks = act_as_desk(if attack == Attack::Naks { ATTACKS_PER_SECOND } else { 0 }, config, keys, start);
        naks + senders.into_iter().map(|sender| sender.join().unwrap()).sum::<u64>()
    })
}

fn send_junk(config: &Config, keys: &Keyring, start: Instant) -> u64 {
    let everyone = SocketAddrV4::new(config.addresses().first_group, config.addresses().port);
    // Sealed for another source address, it is refused only after a key is derived and all of it is decrypted.
    let junk = Sealer::new(keys, everyone).seal(Route::Group(0), &[0; 1432]);
    let (socket, mut sent) = (UdpSocket::bind("0.0.0.0:0").unwrap(), 0);
    socket.set_multicast_loop_v4(false).unwrap();
    while start.elapsed() < LENGTH {
        let due = Duration::from_secs(sent) * JUNK_SENDERS / ATTACKS_PER_SECOND;
        thread::sleep(due.saturating_sub(start.elapsed()));
        socket.send_to(&junk, everyone).unwrap();
        sent += 1;
    }
    sent
}

/// Subscribes like any desk, but with the envelope in its own hands. Returns how many needless NAKs it sent.
fn act_as_desk(naks_per_second: u32, config: &Config, keys: &Keyring, start: Instant) -> u64 {
    let now = || proto::Instant::default() + start.elapsed();
    let mut desk = proto::Subscriber::new(proto::Settings::default(), [1; 32], now()).unwrap();
    desk.subscribe(now(), ">", Duration::ZERO).unwrap();
    let mut transport = Multicast::open(config).unwrap();
    let here = transport.local_address();
    let (mut sealer, mut opener) = (Sealer::new(keys, here), Opener::new(keys, here));
    let (mut buffer, mut welcomed, mut newest, mut sent) = ([0; 1472], None, None, 0);

    while start.elapsed() < LENGTH {
        _ = transport.wait(Duration::from_micros(100));
        let mut hear = |from, bytes: &[u8]| {
            let Ok(bytes) = opener.open(start.elapsed(), from, bytes) else { return };
            if let Ok(Packet { body: Body::Welcome(welcome), .. }) = Packet::parse(bytes) {
                welcomed = Some((from, welcome.token));
            }
            newest = trace::data_packet(bytes).or(newest);
            desk.handle_datagram(now(), from, bytes);
        };
        transport.receive(&mut hear).unwrap();
        desk.consume_events(usize::MAX);
        while let Some(change) = desk.poll_membership() {
            if let Membership::Join(group) = change {
                _ = transport.join(group);
                transport.settle();
            }
        }

        let mut requests = Vec::new();
        while let Some(Transmit { to: Destination::Peer(peer), len, .. }) = desk.poll_transmit(now(), &mut buffer) {
            requests.push((peer, sealer.seal(Route::Peer(peer), &buffer[..len])));
        }
        if let Some(((publisher, token), packet)) = welcomed.zip(newest) {
            // It claims to have seen every repair so far, so that each NAK calls for another.
            let (group, echo, missing) = (packet.group, Duration::from_secs(86_400), List::default());
            let nak = Nak {
                token,
                group,
                echo,
                is_repeat: false,
                can_decode: false,
                is_of_outage: false,
                is_scout: false,
                is_clear: false,
                answer_time: Duration::ZERO,
                is_stalled: false,
                missing,
            };
            let mut writer = Body::Nak(nak).start(packet.epoch, &mut buffer);
            writer.put(&packet.number);
            let len = writer.finish();
            for _ in (sent..(start.elapsed() * naks_per_second).as_secs()).take(32) {
                requests.push((publisher, sealer.seal(Route::Peer(publisher), &buffer[..len])));
                sent += 1;
            }
        }
        let batch =
            requests.iter().map(|(to, bytes)| Datagram { to: Destination::Peer(*to), purpose: Purpose::Nak, bytes });
        transport.send(&batch.collect::<Vec<_>>());
    }
    sent
}
