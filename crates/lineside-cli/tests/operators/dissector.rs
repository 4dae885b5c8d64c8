//! The Wireshark dissector, against the library's own parser, on captures of real processes.

use std::collections::BTreeSet;
use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::Stdio;

use lineside_proto::wire::{Body, Malformed, Packet, VERSION};
use lineside_testnet::{Direction, Link, Namespace, Network, Process, mortal};

use crate::shell::{eventually, feed, follow, listening, run, start};

const DISSECTOR: &str = concat!("lua_script:", env!("CARGO_MANIFEST_DIR"), "/../../contrib/wireshark/lineside.lua");

fn capture(host: &Namespace, interface: &str, file: &Path) -> Process {
    let mut command = mortal("dumpcap");
    command.args(["-q", "-i", interface, "-f", "udp", "-a", "duration:120", "-w", "-"]);
    command.stdout(std::fs::File::create(file).unwrap()).stderr(Stdio::null());
    let dumpcap = host.spawn(&mut command).expect("install tshark");
    eventually("the capture starts", || (file.metadata().unwrap().len() > 0).then_some(()));
    dumpcap
}

/// These fields of each packet, with commas between the values of one that repeats.
fn dissect<const N: usize>(file: &Path, fields: [&str; N]) -> Vec<[String; N]> {
    // Wireshark 4.4 loads no script for root, so it runs as nobody, in a user namespace of its own.
    let mut tshark = mortal("unshare");
    tshark.args(["--user", "tshark"]);
    tshark.args(["-n", "-2", "-X", DISSECTOR, "-o", "udp.try_heuristic_first:TRUE", "-T", "fields", "-r"]).arg(file);
    let output = tshark.args(fields.iter().flat_map(|field| ["-e", field])).output().expect("install tshark");
    assert!(output.status.code().is_some(), "tshark crashed: {}", output.status);
    assert!(!output.stdout.is_empty(), "{}", String::from_utf8_lossy(&output.stderr));
    let columns = |line: String| line.split('\t').map(str::to_owned).collect::<Vec<_>>().try_into().unwrap();
    BufReader::new(&output.stdout[..]).lines().map(|line| columns(line.unwrap())).collect()
}

fn commas(values: impl Iterator<Item = impl ToString>) -> String {
    values.map(|value| value.to_string()).collect::<Vec<_>>().join(",")
}

fn hex(bytes: &[u8]) -> String {
    bytes.iter().map(|byte| format!("{byte:02x}")).collect()
}

#[test]
fn tshark_reads_a_lossy_bus_as_the_library_does() {
    let (network, directory) = (Network::with_hosts(2).unwrap(), tempfile::tempdir().unwrap());
    let file = directory.path().join("bus.pcapng");
    let mut dumpcap = capture(network.host(0), "eth0", &file);
    network.set_loss(Link::Host(1), Direction::Down, 0.1).unwrap();
    let _small = start(network.host(0), "pub signal.17 aspect-{n} --name box --rate 500 --count 60000");
    let _large = start(network.host(0), &format!("pub plan {} --name office --rate 5 --count 600", "x".repeat(3000)));
    eventually("both are up", || (run(network.host(1), "ls --json").1.lines().count() == 2).then_some(()));
    let mut desk = start(network.host(1), "sub > --json --rewind 1s --timeout 60s --set desk_name=d7");
    let mut events = follow(&mut desk);
    assert_eq!(events.by_ref().take(1500).count(), 1500);
    run(network.host(1), "ls");
    dumpcap.terminate().unwrap();
    dumpcap.wait().unwrap();

    #[rustfmt::skip]
    let packets = dissect(&file, [
        "udp.payload", "_ws.col.Info", "lineside.malformed", "lineside.epoch", "lineside.topic",
        "lineside.seq", "lineside.payload", "lineside.missing", "lineside.newest", "lineside.address",
        "lineside.published_ms", "lineside.speed",
    ]);
    assert!(dissect(&file, ["lineside.desk_name"]).iter().any(|[name]| name == "d7"));
    let mut kinds = BTreeSet::new();
    for [bytes, info, malformed, epoch, topics, seqs, payloads, missing, newest, addresses, stamps, speed] in &packets {
        let bytes: Vec<_> =
            (0..bytes.len()).step_by(2).map(|at| u8::from_str_radix(&bytes[at..][..2], 16).unwrap()).collect();
        let kind = info.split(' ').next().unwrap();
        let label: &[u8] = if kind == "Beacon" { &[b'B', 239, 192, 136, 0] } else { &[] };
        let packet = Packet::parse(bytes.strip_prefix(label).unwrap()).unwrap();
        assert!(
            malformed.is_empty() && format!("{:?}", packet.body).starts_with(&format!("{kind}(")),
            "{info}: {packet:?}"
        );
        assert_eq!(*epoch, format!("{:#018x}", packet.epoch.0));
        kinds.insert(kind);
        let records = match packet.body {
            Body::Data(data) | Body::Resend(data) => data.records,
            Body::Replay(replay) => replay.records,
            other => {
                match other {
                    Body::Nak(nak) => assert_eq!(*missing, commas(nak.missing)),
                    Body::Fetch(fetch) => assert_eq!(*speed, fetch.speed.thousandths.to_string()),
                    Body::Heartbeat(beat) => assert_eq!(*newest, commas(beat.streams.map(|it| it.newest))),
                    Body::Status(status) => assert_eq!(*addresses, commas(status.listeners.map(|it| *it.address.ip()))),
                    _ => {}
                }
                continue;
            }
        };
        assert_eq!(*seqs, commas(records.clone().map(|it| it.position.seq)));
        assert_eq!(*stamps, commas(records.clone().map(|it| it.stamp.0)));
        assert_eq!(*payloads, commas(records.clone().map(|it| hex(it.bytes))));
        assert_eq!(*topics, commas(records.map(|it| if it.pieces > 1 { "plan" } else { "signal.17" })));
    }
    let expected = "Data Nak Heartbeat Hello Welcome Lookup Catalog Locate Located Fetch Replay Inquiry Status Beacon";
    assert!(expected.split(' ').all(|kind| kinds.contains(kind)), "the capture held only {kinds:?}");
}

#[test]
fn on_the_sending_host_the_dissector_separates_datagrams_that_the_kernel_has_yet_to_cut_up() {
    let (host, directory) = (Namespace::new().unwrap(), tempfile::tempdir().unwrap());
    let file = directory.path().join("bus.pcapng");
    let _dumpcap = capture(&host, "lo", &file);
    let mut publisher = start(&host, "pub plan --interface lo");
    feed(&mut publisher, "first\n");
    let _desk = listening(&host, "plan --interface lo");
    feed(&mut publisher, "x".repeat(20_000) + "\n");
    let packets = eventually("the last piece is captured", || {
        let fields = ["lineside.piece", "lineside.pieces", "lineside.malformed", "_ws.col.Info"];
        let packets = (file.metadata().ok()?.len() > 20_000).then(|| dissect(&file, fields))?;
        let numbers = |column: usize| {
            BTreeSet::from_iter(packets.iter().flat_map(|it| it[column].split(',')).flat_map(str::parse::<usize>))
        };
        (numbers(1).first() == Some(&numbers(0).len())).then_some(packets)
    });
    assert!(packets.iter().all(|it| it[2].is_empty()), "{packets:?}");
    assert!(packets.iter().any(|it| it[3].contains("; ")), "the kernel cut everything up before the capture");
}

/// One desk is no crowd, so no other capture here holds a fetch that names shadows.
#[test]
fn the_dissector_reads_the_speed_and_the_holes_of_a_fetch() {
    let (host, directory) = (Namespace::new().unwrap(), tempfile::tempdir().unwrap());
    let file = directory.path().join("bus.pcapng");
    let _dumpcap = capture(&host, "lo", &file);
    let socket = host.run(|| std::net::UdpSocket::bind("127.0.0.1:0")).unwrap();
    let (terms, want) = ([100, 90, 25, 30, 1, 1, 0], [2, 9, 0, 3, 0]);
    let fetch = [&[b'L', VERSION, 32][..], &[7; 16], &terms, &want].concat();
    assert!(matches!(Packet::parse(&fetch).unwrap().body, Body::Fetch(fetch) if fetch.wants.clone().count() == 1));
    let packets = eventually("it is captured", || {
        socket.send_to(&fetch, "127.0.0.1:40000").unwrap();
        let fields = ["lineside.speed", "lineside.seq", "lineside.messages", "lineside.malformed"];
        (file.metadata().ok()?.len() > 1000).then(|| dissect(&file, fields))
    });
    assert_eq!(packets[0], ["100", "9", "3", ""]);
}

/// The kinds that no other capture here is sure to hold, and the flags of a NAK, which are rarely set.
#[test]
fn the_dissector_reads_the_rarer_packets() {
    let (host, directory) = (Namespace::new().unwrap(), tempfile::tempdir().unwrap());
    let file = directory.path().join("bus.pcapng");
    let _dumpcap = capture(&host, "lo", &file);
    let socket = host.run(|| std::net::UdpSocket::bind("127.0.0.1:0")).unwrap();
    let packet = |kind, fields: &[&[u8]]| [&[b'L', VERSION, kind][..], &[7; 8], &fields.concat()].concat();
    let lane = [5, 30, 2, 100, 0];
    let later_topic = [0, 0, 1, b'a', 2, 0, 0, 1, 30, 1, 9];
    let packets = [
        (packet(2, &[&lane, &[0, 0], &[1, 6, 9, 1, b'x']]), "Resend group=5 number=30 records=1"),
        (packet(3, &[&lane]), "Probe group=5 number=30"),
        (packet(4, &[&lane, &[12, 7, 0xde, 0xad]]), "Parity group=5 number=30 span=12"),
        (packet(5, &[&[8; 8], &[5, 100], &[0, 0, 1, 0, 1], &[0], &[27, 29]]), "Nak group=5 missing=27 (+1)"),
        (packet(0x83, &[&[6, 30, 2, 100, 0]]), "Probe group=6 number=30"),
        (packet(24, &[&[8; 8], &[0; 9]]), "Knock"),
        (packet(26, &[&[8; 8]]), "SizeProbe"),
        (packet(27, &[&[1], &[0; 9]]), "Filler"),
        (
            packet(
                0x40 | 20,
                &[
                    &[7, 1, 1, 10, 99, 2, 0xde, 0xad],
                    &[4, 0],
                    &[0, 3, 5, 9, 7],
                    &[0, 2, 1, 6],
                    &later_topic,
                    &[0, 1, 10, 31, 9],
                ],
            ),
            "Catalog",
        ),
        (packet(23, &[&[10, 20, 0, 2], &[0, 30, 4, 7]]), "Digest"),
    ];
    assert!(packets.iter().all(|(bytes, _)| Packet::parse(bytes).is_ok()));
    let dissected = eventually("they are captured", || {
        packets.iter().for_each(|(bytes, _)| _ = socket.send_to(bytes, "127.0.0.1:40000").unwrap());
        #[rustfmt::skip]
        let fields = [
            "_ws.col.Info", "lineside.malformed", "lineside.is_of_outage", "lineside.newest", "lineside.forgotten",
            "lineside.unknown_section",
        ];
        (file.metadata().ok()?.len() > 2000).then(|| dissect(&file, fields))
    });
    let read = |summary| dissected.iter().find(|it| it[0] == summary).unwrap_or_else(|| panic!("{dissected:?}"));
    let [_, _, _, nak, .., catalog, digest] = packets.map(|(_, summary)| read(summary));
    assert!(dissected.iter().all(|it| it[1].is_empty()), "{dissected:?}");
    // Wireshark 4.2 changed how it prints a flag.
    assert!(["1", "True"].contains(&&*nak[2]), "{nak:?}");
    assert_eq!(digest[3], "30,7");
    assert_eq!(catalog[4..], ["10", "99"]);
}

#[test]
fn the_dissector_knows_every_kind_of_packet_that_the_library_does() {
    let is_known = |&kind: &u8| {
        let datagram = [&[b'L', VERSION, kind][..], &[0; 9]].concat();
        !matches!(Packet::parse(&datagram), Err(Malformed::UnknownKind(_)))
    };
    let source = std::fs::read_to_string(DISSECTOR.split_once(':').unwrap().1).unwrap();
    // The top bit marks a copy, and the next one a block of sections.
    let in_dissector = (0..=255).filter(|kind| source.contains(&format!("[{}] = {{ \"", kind & 0x3f)));
    assert_eq!(Vec::from_iter(in_dissector), Vec::from_iter((0..=255).filter(is_known)));
}

#[test]
fn of_a_sealed_bus_it_shows_the_envelope_and_it_flags_a_packet_cut_short() {
    let (host, directory) = (Namespace::new().unwrap(), tempfile::tempdir().unwrap());
    let (file, key) = (directory.path().join("bus.pcapng"), directory.path().join("key"));
    run(&host, &format!("keygen {}", key.display()));
    let _dumpcap = capture(&host, "lo", &file);
    let socket = host.run(|| std::net::UdpSocket::bind("127.0.0.1:0")).unwrap();
    let _publisher = start(&host, &format!("pub signal.17 --interface lo --set key_file={}", key.display()));
    let key_id = lineside_seal::Keyring::read(&key).unwrap().sealing_id().to_string();
    eventually("both are dissected", || {
        socket.send_to(&[&[b'L', VERSION, 16][..], &[7; 12]].concat(), "127.0.0.1:40000").unwrap();
        let packets =
            (file.metadata().ok()?.len() > 2000).then(|| dissect(&file, ["lineside.key_id", "_ws.expert.message"]))?;
        (packets.iter().any(|it| it[0] == key_id) && packets.iter().any(|it| it[1] == "cut short")).then_some(())
    });
}

#[test]
fn tshark_reads_the_labels_and_the_supervision_of_two_lans() {
    let (network, directory) = (Network::with_hosts(2).unwrap(), tempfile::tempdir().unwrap());
    let (_second, file) = (network.second_lan().unwrap(), directory.path().join("bus.pcapng"));
    let _dumpcap = capture(network.host(0), "eth1", &file);
    let _publisher = start(network.host(0), "pub signal x --rate 100 --count 9000 --interface eth0,eth1");
    let _desk = listening(network.host(1), "signal --interface eth0,eth1");
    eventually("each kind is captured", || {
        let packets = dissect(&file, ["_ws.col.Info", "lineside.identity", "lineside.lan_address"]);
        let has = |kind, host| {
            let (first, second) = (format!("10.201.0.{host}:"), format!(",10.202.0.{host}:"));
            packets
                .iter()
                .any(|[info, who, at]| info.starts_with(kind) && who.starts_with(&first) && at.contains(&second))
        };
        (has("Data", 1) && has("Beacon", 1) && has("Question", 2) && has("Answer", 1)).then_some(())
    });
}

#[test]
fn tshark_reads_a_members_pledge_and_answers() {
    let (network, directory) = (Network::with_hosts(2).unwrap(), tempfile::tempdir().unwrap());
    let file = directory.path().join("bus.pcapng");
    let mut dumpcap = capture(network.host(0), "eth0", &file);
    let mut member = start(network.host(0), "pub alarm --name feed --member a --run 7 --alive-within 10min");
    feed(&mut member, "1 one\n5 five\n");
    eventually("it is up", || (run(network.host(1), "ls --json").1.lines().count() == 1).then_some(()));
    let mut desk = start(network.host(1), "sub alarm --json --timeout 60s");
    let mut events = follow(&mut desk);
    events.find(|it| it["event"] == "new_epoch" && it["publisher"] == "feed").unwrap();
    feed(&mut member, "6 six\nend\n");
    events.find(|it| it["event"] == "closed").unwrap();
    let fields = ["lineside.malformed", "lineside.run", "lineside.after", "lineside.through", "lineside.was_level"];
    let end = format!("1,{}", u64::MAX);
    eventually("the capture has the end", || dissect(&file, fields).iter().any(|it| it[3] == end).then_some(()));
    dumpcap.terminate().unwrap();
    dumpcap.wait().unwrap();
    let packets = dissect(&file, fields);
    assert!(packets.iter().all(|it| it[0].is_empty()), "{packets:?}");
    assert!(packets.iter().any(|it| it[1..4] == ["7", "0,4", "1,5"]), "{packets:?}");
    assert!(packets.iter().any(|it| it[1].is_empty() && it[3] == "5" && !it[4].is_empty()), "{packets:?}");
}

#[test]
fn tshark_reads_a_request_and_its_reply() {
    let (network, directory) = (Network::with_hosts(2).unwrap(), tempfile::tempdir().unwrap());
    let file = directory.path().join("bus.pcapng");
    let _dumpcap = capture(network.host(0), "eth0", &file);
    let _server = start(network.host(0), "serve route.* --name box -- sleep 0.2");
    let fields = ["lineside.frame_kind", "lineside.malformed", "lineside.patterns", "lineside.payload"];
    let packets = eventually("each frame is captured", || {
        run(network.host(1), "request route.north R17 --timeout 60s");
        let packets = dissect(&file, fields);
        let kinds = "Offer CallerHello CallerWelcome Request Poll RequestStatus Reply Done";
        kinds.split(' ').all(|kind| packets.iter().any(|it| it[0] == kind)).then_some(packets)
    });
    assert!(packets.iter().all(|it| it[1].is_empty()), "{packets:?}");
    assert!(packets.iter().any(|it| it[2] == "route.*"));
    assert!(packets.iter().any(|it| it[3] == hex(b"\x0broute.northR17")));
}
