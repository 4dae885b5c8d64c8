use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha12Rng;

use super::*;
use crate::Group;

const LANE: Destination = Destination::Group(Group(1));

fn address(lan: usize, host: u8) -> SocketAddrV4 {
    SocketAddrV4::new(Ipv4Addr::new(10, lan as u8, 0, host), 5000)
}

fn on_both(role: Role, host: u8) -> Lans {
    Lans::two(role, address(0, host), [0, 1].map(|lan| address(lan, host)), [host; 32])
}

fn labelled(sender: &mut Lans, to: Destination, contents: &[u8]) -> Vec<u8> {
    [&sender.next_label(to).unwrap(), contents].concat()
}

/// Whom the protocol is told that it came from, if it is passed on.
fn take(lans: &mut Lans, now: Instant, lan: usize, from: SocketAddrV4, datagram: &[u8]) -> Option<SocketAddrV4> {
    lans.screen(now, lan, from, datagram).filter(|it| lans.admit(now, it, it.contents)).map(|it| it.from)
}

fn from_feed(desk: &mut Lans, lan: usize, datagram: &[u8]) -> Option<SocketAddrV4> {
    take(desk, Instant::default(), lan, address(lan, 1), datagram)
}

#[test]
fn the_first_copy_is_passed_on_as_from_one_identity_whichever_lan_brings_it() {
    let (mut feed, mut desk) = (on_both(Role::Publisher, 1), on_both(Role::Subscriber, 2));
    for order in [[0, 1], [1, 0], [1, 1]] {
        let datagram = labelled(&mut feed, LANE, b"the same words each time");
        assert_eq!(order.map(|lan| from_feed(&mut desk, lan, &datagram)), [Some(address(0, 1)), None]);
    }
}

#[test]
fn a_host_that_is_heard_on_either_lan_alone_has_both_addresses() {
    for lan in [0, 1] {
        let (mut feed, mut desk) = (on_both(Role::Publisher, 1), on_both(Role::Subscriber, 2));
        from_feed(&mut desk, lan, &labelled(&mut feed, LANE, b"beat"));
        assert_eq!(desk.addresses_of(*address(lan, 1).ip()), [0, 1].map(|lan| *address(lan, 1).ip()));
    }
}

#[test]
fn a_datagram_that_is_not_admitted_or_differs_in_any_byte_suppresses_nothing() {
    let (mut feed, mut desk) = (on_both(Role::Publisher, 1), on_both(Role::Subscriber, 2));
    let real = labelled(&mut feed, LANE, b"clear");
    assert!(desk.screen(Instant::default(), 0, address(0, 1), &real).is_some());
    assert!(desk.peers.is_empty());
    for place in 0..real.len() {
        let mut forged = real.clone();
        forged[place] ^= 0x40;
        from_feed(&mut desk, 0, &forged);
    }
    assert!(from_feed(&mut desk, 1, &real).is_some());
}

#[test]
fn a_label_that_comes_from_none_of_its_addresses_gives_no_identity() {
    let (mut feed, mut desk, stranger) = (on_both(Role::Publisher, 1), on_both(Role::Subscriber, 2), address(0, 9));
    let datagram = labelled(&mut feed, LANE, b"clear");
    assert_eq!(take(&mut desk, Instant::default(), 0, stranger, &datagram), Some(stranger));
    assert_eq!(from_feed(&mut desk, 0, &datagram), Some(address(0, 1)));
}

#[test]
fn copies_that_lag_by_more_than_is_remembered_are_dropped_too() {
    let (mut feed, mut desk) = (on_both(Role::Publisher, 1), on_both(Role::Subscriber, 2));
    let datagrams = Vec::from_iter((0..100_000).map(|_| labelled(&mut feed, LANE, b"clear")));
    let passed = [0, 1].map(|lan| datagrams.iter().filter_map(|it| from_feed(&mut desk, lan, it)).count());
    assert_eq!(passed, [100_000, 0]);
}

#[test]
fn unicast_goes_on_every_lan_that_both_ends_have() {
    let (mut feed, mut desk, mut lone) =
        (on_both(Role::Publisher, 1), on_both(Role::Subscriber, 2), Lans::one(Role::Subscriber));
    let (beat, now) = (labelled(&mut feed, LANE, b"beat"), Instant::default());
    let to = |lan, host| Destination::Peer(address(lan, host));
    from_feed(&mut desk, 1, &beat);
    assert_eq!(desk.routes(to(0, 1)), [Some(to(0, 1)), Some(to(1, 1))]);
    take(&mut lone, now, 0, address(1, 1), &beat);
    assert_eq!((lone.routes(to(0, 1)), lone.next_label(LANE)), ([Some(to(1, 1)), None], None));
    take(&mut feed, now, 1, address(1, 3), b"hello");
    assert_eq!(feed.routes(to(1, 3)), [None, Some(to(1, 3))]);

    let hello = labelled(&mut desk, to(0, 1), b"hello");
    take(&mut feed, now, 1, address(1, 2), &hello);
    assert_eq!(feed.routes(to(0, 2)), [None, Some(to(1, 2))], "a claim alone must bring no answers");
    take(&mut feed, now, 0, address(0, 2), &hello);
    assert_eq!(feed.routes(to(0, 2)), [Some(to(0, 2)), Some(to(1, 2))]);
}

/// After the first hole, which shows that the quicker LAN loses datagrams.
#[test]
fn datagrams_keep_their_order_while_both_lans_lose_some_and_none_waits_much_longer_than_the_skew() {
    let (mut feed, mut desk) = (on_both(Role::Publisher, 1), on_both(Role::Subscriber, 2));
    let (mut rng, mut arrivals, mut passed) = (ChaCha12Rng::seed_from_u64(2), Vec::new(), Vec::new());
    for sent_us in (0..200_000u64).step_by(20) {
        let datagram = labelled(&mut feed, LANE, &sent_us.to_be_bytes());
        let copies = [(sent_us, 0), (sent_us + 300, 1)].into_iter().filter(|_| sent_us < 5000 || rng.random_bool(0.7));
        arrivals.extend(copies.map(|(at_us, lan)| (at_us, lan, datagram.clone())));
    }
    arrivals.sort();
    for (at_us, lan, datagram) in &arrivals {
        let now = Instant::from_nanos(at_us * 1000);
        let at_once = take(&mut desk, now, *lan, address(*lan, 1), datagram).map(|_| unlabelled(datagram).into());
        desk.end_read(now, true);
        for contents in at_once.into_iter().chain(std::iter::from_fn(|| Some(desk.poll_held()?.contents))) {
            let sent_us = u64::from_be_bytes(contents[..].try_into().unwrap());
            assert!(at_us - sent_us < 500);
            passed.push(sent_us);
        }
    }
    assert!(passed.iter().filter(|&&it| it > 6000).is_sorted());
    desk.end_read(desk.release_at + LONGEST_WAIT, true);
    let distinct = std::collections::BTreeSet::from_iter(arrivals.iter().map(|it| &it.2)).len();
    assert_eq!((passed.len() + std::iter::from_fn(|| desk.poll_held()).count(), desk.held_bytes), (distinct, 0));
}

#[test]
fn a_copy_that_is_played_first_on_the_wrong_lan_leaves_the_other_lans_route_alone() {
    let (mut feed, mut desk) = (on_both(Role::Publisher, 1), on_both(Role::Subscriber, 2));
    let hello = labelled(&mut desk, Destination::Peer(address(0, 1)), b"hello");
    for lan in [0, 1] {
        take(&mut feed, Instant::default(), lan, address(1, 2), &hello);
    }
    assert_eq!(feed.routes(Destination::Peer(address(0, 2)))[1], Some(Destination::Peer(address(1, 2))));
}

#[test]
fn a_bus_on_one_lan_keeps_no_state() {
    let mut lone = Lans::one(Role::Subscriber);
    assert_eq!(from_feed(&mut lone, 0, b"L and the rest of a packet that is long enough"), Some(address(0, 1)));
    assert_eq!((lone.peers.capacity(), lone.next_deadline()), (0, Instant::NEVER));
}

/// The delay in milliseconds of a datagram, unless it is lost: given the time, its LAN, whether it is the desk's, and
/// whether it is multicast.
type Fate<'a> = &'a mut dyn FnMut(u64, usize, bool, bool) -> Option<u64>;

/// Each change in what a desk holds of a LAN, with its time in milliseconds. The desk lists the LANs in the other order.
fn verdicts(seconds: u64, every_ms: u64, fate: Fate<'_>) -> Vec<(u64, usize, Option<PathFault>)> {
    let desk = Lans::two(Role::Subscriber, address(1, 2), [address(1, 2), address(0, 2)], [2; 32]);
    let mut ends = [on_both(Role::Publisher, 1), desk];
    let (mut in_flight, mut changes, mut faults, mut buffer) = (Vec::new(), Vec::new(), [None; 2], [0; 100]);
    for time in 0..seconds * 1000 {
        let now = Instant::default() + ms(time);
        for (sender, end) in ends.iter_mut().enumerate() {
            end.review(now);
            let data = (sender == 0 && time % every_ms == 0).then_some((LANE, &b"data"[..]));
            for (to, contents) in
                end.poll_transmit(&mut buffer).map(|it| (it.to, &buffer[..it.len])).into_iter().chain(data)
            {
                let datagram = labelled(end, to, contents);
                let copy =
                    |lan| Some((time + fate(time, lan, sender == 1, to == LANE)?, sender, lan, datagram.clone()));
                in_flight.extend((0..2).filter_map(copy));
            }
        }
        for (_, sender, lan, datagram) in in_flight.extract_if(.., |it| it.0 <= time) {
            take(&mut ends[1 - sender], now, lan ^ (1 - sender), address(lan, sender as u8 + 1), &datagram);
        }
        for path in ends[1].paths().filter(|it| std::mem::replace(&mut faults[it.lan], it.fault) != it.fault) {
            changes.push((time, 1 - path.lan, path.fault));
        }
    }
    changes
}

#[test]
fn each_fault_and_its_end_are_found_within_a_second_on_an_idle_bus_and_a_busy_one() {
    type Harm = fn(u64, bool, bool) -> Option<u64>;
    let cases: [(Harm, PathFault); 6] = [
        (|_, _, _| None, PathFault::Inbound),
        (|_, is_desks, _| is_desks.then_some(0), PathFault::Inbound),
        (|_, is_desks, _| (!is_desks).then_some(0), PathFault::Outbound),
        (|_, _, is_multicast| (!is_multicast).then_some(0), PathFault::Inbound),
        (|time, _, _| (time % 400 >= 200).then_some(0), PathFault::Inbound),
        (|_, _, _| Some(20), PathFault::Lag),
    ];
    for (case, (harm, fault)) in cases.into_iter().enumerate() {
        for (every_ms, sick, from) in [(50, 0, 2001), (50, 1, 2000), (1, 0, 2000), (1, 1, 2049)] {
            let span = from..from + 3000;
            let changes = verdicts(8, every_ms, &mut |time, lan, is_desks, is_multicast| {
                if lan == sick && span.contains(&time) { harm(time - from, is_desks, is_multicast) } else { Some(0) }
            });
            let (Some(first), Some(last)) = (changes.first(), changes.last()) else { panic!("{case} went unnoticed") };
            let is_right = (first.2, last.2) == (Some(fault), None)
                && (span.start..span.start + 1000).contains(&first.0)
                && (span.end..span.end + 1000).contains(&last.0)
                && changes.iter().all(|it| it.1 == sick && (it == last || it.2.is_some()));
            assert!(is_right, "case {case}, every {every_ms} ms: {changes:?}");
        }
    }
}

#[test]
fn loss_of_30_percent_is_a_fault_and_loss_of_1_percent_or_one_burst_is_not() {
    let mut rng = ChaCha12Rng::seed_from_u64(1);
    let heavy = verdicts(10, 5, &mut |_, lan, _, _| (lan == 0 || rng.random_bool(0.7)).then_some(0));
    assert!(matches!(heavy[..], [(..1000, 1, Some(PathFault::Inbound))]), "{heavy:?}");
    for every_ms in [1, 10, 50] {
        assert_eq!(verdicts(600, every_ms, &mut |_, _, _, _| rng.random_bool(0.99).then_some(0)), []);
        let burst = |time, lan| lan == 0 && (2050..2150).contains(&time);
        assert_eq!(verdicts(5, every_ms, &mut |time, lan, _, _| (!burst(time, lan)).then_some(0)), []);
    }
}

#[test]
fn a_label_that_claims_another_desks_address_takes_none_of_its_answers() {
    let (desk, stranger, now) = (address(0, 2), address(1, 9), Instant::default());
    for addresses in [[stranger, ABSENT], [desk, stranger]] {
        let (mut feed, mut forger) =
            (on_both(Role::Publisher, 1), Lans::two(Role::Subscriber, desk, addresses, [9; 32]));
        take(&mut feed, now, 0, desk, b"hello");
        let claim = labelled(&mut forger, Destination::Peer(address(0, 1)), b"hello");
        assert_eq!(take(&mut feed, now, 1, stranger, &claim), Some(stranger));
        assert_eq!(feed.routes(Destination::Peer(desk)), [Some(Destination::Peer(desk)), None]);
    }
}

#[test]
fn an_address_that_a_process_has_given_up_belongs_to_the_next_host_that_has_it() {
    let (mut feed, mut desk, now) = (on_both(Role::Publisher, 1), on_both(Role::Subscriber, 2), Instant::default());
    from_feed(&mut desk, 0, &labelled(&mut feed, LANE, b"beat"));
    feed.move_to([address(0, 11), address(1, 1)]);
    assert_eq!(from_feed(&mut desk, 0, b"the next host"), Some(address(0, 1)));
    assert_eq!(take(&mut desk, now, 1, address(1, 1), &labelled(&mut feed, LANE, b"beat")), Some(address(0, 11)));
    assert_eq!(desk.routes(Destination::Peer(address(0, 1))), [Some(Destination::Peer(address(0, 1))), None]);
}

#[test]
fn groups_joined_for_a_publishers_first_address_are_joined_for_its_next_too() {
    let (mut feed, mut desk) = (on_both(Role::Publisher, 1), on_both(Role::Subscriber, 2));
    feed.move_to([address(0, 11), address(1, 1)]);
    from_feed(&mut desk, 1, &labelled(&mut feed, LANE, b"beat"));
    assert!(desk.addresses_of(*address(0, 1).ip()).contains(address(0, 11).ip()));
}

/// Each LAN and address that is tried in the next second, if the publisher is not heard again.
fn paths_tried(desk: &mut Lans) -> std::collections::HashSet<(usize, Destination)> {
    let routes = (0..10).flat_map(|review| {
        desk.review(Instant::default() + REVIEW_EVERY * review);
        desk.routes(Destination::Peer(address(0, 1))).into_iter().enumerate()
    });
    routes.filter_map(|(lan, to)| Some((lan, to?))).collect()
}

#[test]
fn a_desk_tries_every_path_to_a_publisher_that_has_gone_quiet() {
    let to = |lan| Destination::Peer(address(lan, 1));
    let (mut desk, mut remote) = (on_both(Role::Subscriber, 2), Lans::one(Role::Subscriber));
    from_feed(&mut desk, 0, b"from a publisher with one card");
    assert_eq!(paths_tried(&mut desk), [(0, to(0)), (1, to(0))].into());
    let beat = labelled(&mut on_both(Role::Publisher, 1), LANE, b"beat");
    take(&mut remote, Instant::default(), 0, address(1, 1), &beat);
    assert_eq!(paths_tried(&mut remote), [(0, to(0)), (0, to(1))].into());
}

#[test]
fn a_desk_on_one_lan_depends_on_that_though_its_requests_are_routed_by_the_other() {
    let (mut feed, desk) = (on_both(Role::Publisher, 1), address(0, 2));
    take(&mut feed, Instant::default(), 1, desk, b"hello");
    assert_eq!(feed.reach([desk].into_iter(), |_| Some(0)), [Reach::Only, Reach::Nobody]);
    assert_eq!(feed.reach([desk].into_iter(), |_| None), [Reach::Nobody, Reach::Sole]);
}

/// For a second, every question comes by both LANs, and the feed's datagrams only by the second.
#[test]
fn a_lan_that_fails_only_towards_a_desk_does_not_reach_it_unless_the_publisher_left_that_lan_out() {
    let (mut feed, mut desk) = (on_both(Role::Publisher, 1), on_both(Role::Subscriber, 2));
    feed.believe_labels();
    for now in (0..10).map(|step| Instant::default() + REVIEW_EVERY * step) {
        (0..10).for_each(|_| _ = take(&mut desk, now, 1, address(1, 1), &labelled(&mut feed, LANE, b"long")));
        _ = (desk.review(now), feed.review(now));
        let mut buffer = [0; FRAME_BYTES];
        while let Some(Transmit { to, .. }) = desk.poll_transmit(&mut buffer) {
            let question = labelled(&mut desk, to, &buffer);
            (0..2).for_each(|lan| _ = take(&mut feed, now, lan, address(lan, 2), &question));
        }
    }
    for (has_sent_all, reach) in [([true; 2], [Reach::Nobody, Reach::Sole]), ([false, true], [Reach::Shared; 2])] {
        feed.note_sent_all(has_sent_all);
        assert_eq!(feed.reach([address(0, 2)].into_iter(), |_| None), reach);
    }
}

#[test]
fn a_paused_desk_does_not_keep_a_lan_alive_that_has_failed_for_another() {
    let (mut feed, mut desks) =
        (on_both(Role::Publisher, 1), [2, 3].map(|host| (host, on_both(Role::Subscriber, host))));
    feed.believe_labels();
    let mut now = Instant::default();
    // For each desk, the LANs by which a request comes before each review.
    let mut run = |reviews, lans: [&[usize]; 2]| {
        for _ in 0..reviews {
            now += REVIEW_EVERY;
            for ((host, desk), lans) in desks.iter_mut().zip(lans) {
                let beat = labelled(&mut feed, LANE, b"beat");
                (0..2).for_each(|lan| _ = take(desk, now, lan, address(lan, 1), &beat));
                let request = labelled(desk, Destination::Peer(address(0, 1)), b"request");
                lans.iter().for_each(|&lan| _ = take(&mut feed, now, lan, address(lan, *host), &request));
            }
            feed.review(now);
        }
        feed.reach([address(0, 2), address(0, 3)].into_iter(), |_| None)
    };
    assert_eq!(run(5, [&[0, 1], &[0, 1]]), [Reach::Shared; 2]);
    assert_eq!(run(8, [&[1], &[]]), [Reach::Nobody, Reach::Sole]);
    // It was only between two reports, and the fault is the first desk's own.
    run(1, [&[1], &[0, 1]]);
    assert_eq!(run(20, [&[1], &[]]), [Reach::Shared, Reach::Sole]);
}

#[test]
fn a_desk_on_the_publishers_own_host_depends_on_no_lan() {
    let (mut feed, desk) = (on_both(Role::Publisher, 1), SocketAddrV4::new(*address(0, 1).ip(), 6000));
    take(&mut feed, Instant::default(), 0, desk, b"hello");
    assert_eq!(feed.reach([desk].into_iter(), |_| Some(0)), [Reach::Nobody; 2]);
}

#[test]
fn a_label_that_is_forged_as_from_a_desk_takes_none_of_its_answers() {
    let (desk, stranger, now) = (address(0, 2), address(1, 9), Instant::default());
    let (mut feed, mut forger) =
        (on_both(Role::Publisher, 1), Lans::two(Role::Subscriber, desk, [desk, stranger], [9; 32]));
    take(&mut feed, now, 0, desk, b"hello");
    let claim = labelled(&mut forger, Destination::Peer(address(0, 1)), b"hello");
    take(&mut feed, now, 0, desk, &claim);
    take(&mut feed, now, 1, stranger, &claim);
    let routes = feed.routes(Destination::Peer(desk));
    assert!(!routes.contains(&Some(Destination::Peer(stranger))), "the stranger has the desk's answers");
}

/// A publisher and a desk that it has met with only its first address. The desk has just gained its second.
fn with_a_late_interface() -> (Lans, Lans) {
    let mut feed = on_both(Role::Publisher, 1);
    let mut desk = Lans::two(Role::Subscriber, address(0, 2), [address(0, 2), ABSENT], [2; 32]);
    from_desk(&mut feed, &mut desk, &[0], b"hello");
    desk.move_to([0, 1].map(|lan| address(lan, 2)));
    (feed, desk)
}

/// Returns whom each copy that is passed on is from.
fn from_desk(feed: &mut Lans, desk: &mut Lans, lans: &[usize], contents: &[u8]) -> Vec<SocketAddrV4> {
    let datagram = labelled(desk, Destination::Peer(address(0, 1)), contents);
    lans.iter().filter_map(|&lan| take(feed, Instant::default(), lan, address(lan, 2), &datagram)).collect()
}

/// Brings the desk what the publisher has for it, by the first LAN, and returns its answer.
fn answer_to_challenge(feed: &mut Lans, desk: &mut Lans) -> Option<[u8; FRAME_BYTES]> {
    let mut frame = [0; FRAME_BYTES];
    while let Some(sent) = feed.poll_transmit(&mut frame) {
        if sent.to == Destination::Peer(address(0, 2)) {
            from_feed(desk, 0, &labelled(feed, sent.to, &frame));
        }
    }
    desk.poll_transmit(&mut frame).map(|_| frame)
}

#[test]
fn a_desks_new_address_gets_its_answers_once_the_desk_has_confirmed_it() {
    for lans in [[0, 1], [1, 0]] {
        let ((mut feed, mut desk), to) = (with_a_late_interface(), Destination::Peer(address(0, 2)));
        from_desk(&mut feed, &mut desk, &lans, b"hello");
        assert_eq!(feed.routes(to), [Some(to), None]);
        let confirmation = answer_to_challenge(&mut feed, &mut desk).unwrap();
        from_desk(&mut feed, &mut desk, &lans, &confirmation);
        assert_eq!(from_desk(&mut feed, &mut desk, &lans, b"hello"), [address(0, 2)]);
        assert_eq!(feed.routes(to), [Some(to), Some(Destination::Peer(address(1, 2)))]);
    }
}

#[test]
fn a_desk_confirms_no_address_that_it_lacks_and_a_guessed_nonce_confirms_nothing() {
    let ((mut feed, mut forger), (_, mut desk)) = (with_a_late_interface(), with_a_late_interface());
    desk.move_to([address(0, 2), ABSENT]);
    from_desk(&mut feed, &mut forger, &[0, 1], b"hello");
    assert_eq!(answer_to_challenge(&mut feed, &mut desk), None);
    let guess = Frame::Confirmation(supervision::Claim { address: address(1, 2), nonce: [0; 8] });
    from_desk(&mut feed, &mut forger, &[0, 1], &guess.to_bytes());
    assert_eq!(feed.routes(Destination::Peer(address(0, 2)))[1], None);
}

#[test]
fn a_desk_that_no_challenge_reaches_is_answered_at_its_new_address_as_another_peer() {
    let (mut feed, mut desk) = with_a_late_interface();
    for review in 0..5 {
        from_desk(&mut feed, &mut desk, &[0, 1], b"hello");
        feed.review(Instant::default() + REVIEW_EVERY * review);
    }
    assert_eq!(from_desk(&mut feed, &mut desk, &[0, 1], b"hello"), [0, 1].map(|lan| address(lan, 2)));
}
