//! Requests in floods, from desks that have gone mad and from addresses that are forged.

use std::ops::RangeInclusive;

use lineside_proto::wire::{Body, LingerStep, Locate, Packet, Since, Tag, Verdict};
use lineside_proto::{Position, Purpose, StreamId};

use crate::harness::siege::{Siege, TICK, stranger};
use crate::harness::{Bus, Datagram, ms};

/// A flood lasts for 2,500 packets. One desk may have a repair for a tenth of them, and all desks for two fifths, besides
/// what was saved up. The lower bounds show that it was these limits that held the flood back.
const REPAIRS_FOR_ONE: RangeInclusive<usize> = 2500 / 10..=2500 / 10 + 320;
const REPAIRS_FOR_ALL: RangeInclusive<usize> = 1000..=2500 / 3 + 512;

#[test]
fn a_nak_flood_neither_exceeds_the_repair_budget_nor_delays_live_data() {
    let mut peace = Siege::new(0);
    peace.flood(|_, _| (stranger(0), Vec::new()));
    for (addresses, width) in [(1, 1), (1, 32), (40, 1), (40, 32)] {
        let mut siege = Siege::new(addresses);
        siege.flood(|siege, turn| siege.nak(turn, width));
        let repairs = siege.count_sent(|datagram| datagram.purpose == Purpose::Repair);
        let allowed = if addresses == 1 { REPAIRS_FOR_ONE } else { REPAIRS_FOR_ALL };
        assert!(allowed.contains(&repairs), "{repairs} for {addresses} × {width}");
        assert!(siege.bus.worst_latency(siege.honest) <= peace.bus.worst_latency(peace.honest));
    }
}

/// Each repeat claims to have missed the last answer, so nothing but the budget for all holds these back.
#[test]
fn repeated_naks_from_many_distant_desks_do_not_exceed_the_repair_budget() {
    let mut siege = Siege::new(40);
    siege.flood(|siege, turn| siege.nak_with(turn, 32, |nak| nak.is_repeat = true));
    let repairs = siege.count_sent(|datagram| datagram.purpose == Purpose::Repair);
    assert!(REPAIRS_FOR_ALL.contains(&repairs), "{repairs}");
}

/// What a NAK says of itself decides how it is answered. No claim may get round the budget for all.
#[test]
fn naks_that_claim_an_outage_or_a_decoder_do_not_exceed_the_repair_budget() {
    let repairs = [(false, 40), (true, 40), (true, 200)].map(|(is_of_outage, addresses)| {
        let mut siege = Siege::new(addresses);
        siege.flood(|siege, turn| {
            // Outages of different lengths are taken for each desk's own.
            let width = 1 + (turn % 4) as u64;
            siege.nak_with(turn, width, |nak| (nak.can_decode, nak.is_of_outage) = (true, is_of_outage))
        });
        siege.count_sent(|datagram| datagram.purpose == Purpose::Repair)
    });
    // Unicast troubles no other desk, so it is held only to what a publisher can spare: 100,000 a second.
    assert!(
        REPAIRS_FOR_ALL.contains(&repairs[0]) && repairs.iter().all(|&sent| sent <= 100_000 / 2 + 512),
        "{repairs:?}"
    );
}

#[test]
fn one_desk_that_naks_without_end_neither_floods_the_others_nor_takes_their_repairs() {
    let [peace, war] = [false, true].map(|is_war| {
        let mut siege = Siege::new(1);
        let (honest, mut heard) = (siege.honest, 0..);
        siege
            .bus
            .net
            .lose(move |it| it.to == honest && it.purpose == Purpose::Data && heard.next().unwrap() % 100 == 50);
        siege.flood(|siege, turn| if is_war { siege.nak(turn, 1) } else { (stranger(0), Vec::new()) });
        (siege.bus.worst_latency(honest), siege.count_sent(|datagram| datagram.to == honest))
    });
    assert!(war.0 <= peace.0 * 5 / 4 && war.1 <= peace.1 * 5 / 4, "{war:?} against {peace:?}");
}

#[test]
fn one_desk_does_not_decide_the_backoff_of_all() {
    let mut siege = Siege::new(40);
    siege.mad.truncate(1);
    siege.flood(|siege, turn| siege.nak(turn, 1));
    let waits = siege.sent.take().into_iter().filter_map(|it| match it.body() {
        Body::Data(data) => Some(data.patience),
        _ => None,
    });
    assert!(waits.max().unwrap().is_zero());
}

#[test]
fn one_host_that_poses_as_many_desks_does_not_decide_the_price_of_all() {
    let [peace, war] = [Verdict::Content, Verdict::Congested].map(|verdict| {
        let mut siege = Siege::from_host(40, 2);
        for _ in 0..20 {
            for (poser, token) in siege.mad.clone() {
                let genuine = siege.hello(token);
                let Body::Hello(mut hello) = Packet::parse(&genuine).unwrap().body else { unreachable!() };
                (hello.report.verdict, hello.interests) = (verdict, &[1]);
                hello.report.wanted_step = LingerStep::new(if verdict == Verdict::Congested { 3 } else { 0 });
                let bytes = siege.encode(Body::Hello(hello), 0..0u64);
                let (publisher, now) = siege.bus.publisher(siege.feed);
                publisher.handle_datagram(now, poser.address(), &bytes);
            }
            siege.bus.run(ms(100));
        }
        let prices = siege.sent.take().into_iter().filter_map(|it| match it.body() {
            Body::Heartbeat(beat) => Some(beat.linger_step.index()),
            _ => None,
        });
        prices.max().unwrap()
    });
    assert_eq!([peace, war], [0; 2], "the posers have set the price");
}

#[test]
fn a_forged_request_brings_its_victim_nothing_but_a_few_welcomes() {
    let mut siege = Siege::new(2);
    let ((victim, _), (_, attackers_token)) = (siege.mad[0], siege.mad[1]);
    siege.flood(|siege, turn| {
        let token = if turn % 2 == 0 { attackers_token } else { Tag(turn as u64) };
        let locate = Locate::new(token, Tag(1), 1);
        let request = match turn / 2 % 5 {
            0 => siege.fetch_everything(token, u32::MAX),
            1 => siege.lookup(token),
            2 => siege.encode(Body::Locate(locate), 0..0u64),
            3 => siege.nak(1, 32).1,
            _ => siege.hello(token),
        };
        (victim.address(), request)
    });
    let (reflected, hello_bytes) = (siege.sent.take(), siege.hello(Tag(0)).len());
    let reflected: Vec<_> = reflected.iter().filter(|datagram| datagram.to == victim).collect();
    assert!((1..=120).contains(&reflected.len()), "{}", reflected.len());
    for datagram in reflected {
        assert!(matches!(datagram.body(), Body::Welcome(_)));
        assert!(datagram.bytes.len() <= hello_bytes);
    }
}

#[test]
fn locates_without_a_token_bring_few_and_short_answers_and_the_names_once_a_second() {
    let mut siege = Siege::new(1);
    let (victim, locate) = (siege.mad[0].0, Locate::new(Tag(0), Tag(1), 1));
    let request = siege.encode(Body::Locate(locate), [Since { stream: StreamId(0), uptime: ms(0), rewind: ms(0) }]);
    siege.flood(|_, turn| (if turn % 2 == 0 { victim.address() } else { stranger(turn) }, request.clone()));
    let counters = siege.bus.publisher(siege.feed).0.counters();
    assert!(counters.packets_sent - counters.data_sent <= 2200);
    assert_eq!(siege.count_sent(|it| matches!(it.body(), Body::Catalog(_))), 1);
    let is_answer = |it: &Datagram| it.to == victim && !it.is_multicast;
    assert!((1..=120).contains(&siege.count_sent(is_answer)));
    assert_eq!(siege.count_sent(|it| is_answer(it) && it.bytes.len() > request.len()), 0);
}

#[test]
fn a_locate_that_asks_of_more_streams_than_any_desk_would_is_not_answered() {
    for (streams, is_answered) in [(128, true), (129, false)] {
        let mut siege = Siege::new(1);
        let locate = Locate::new(Tag(0), Tag(1), 1);
        let since = (0..streams).map(|_| Since { stream: StreamId(0), uptime: ms(0), rewind: ms(0) });
        let (victim, request) = (siege.mad[0].0, siege.encode(Body::Locate(locate), since));
        siege.flood(|_, _| (victim.address(), request.clone()));
        assert_eq!(siege.count_sent(|it| matches!(it.body(), Body::Located(_))) > 0, is_answered, "{streams}");
    }
}

#[test]
fn hellos_from_countless_addresses_draw_a_bounded_stream_of_welcomes() {
    let mut siege = Siege::new(0);
    siege.flood(|siege, turn| (stranger(turn), siege.hello(Tag(0))));
    let counters = siege.bus.publisher(siege.feed).0.counters();
    assert!((1000..=10_000).contains(&(counters.packets_sent - counters.data_sent)));
}

#[test]
fn hellos_and_lookups_from_one_address_draw_few_answers_and_keep_no_newcomer_out() {
    let requests: [fn(&Siege, Tag) -> Vec<u8>; 3] = [|siege, _| siege.hello(Tag(0)), Siege::hello, Siege::lookup];
    for request in requests {
        let mut siege = Siege::new(1);
        let ((mad, token), newcomer) = (siege.mad[0], siege.bus.start_subscriber(">"));
        siege.flood(|siege, _| (mad.address(), request(siege, token)));
        assert!(siege.count_sent(|datagram| datagram.to == mad) <= 1400);
        assert!(
            siege.bus.worst_latency(newcomer) < ms(250) && !siege.bus.account(newcomer, siege.feed, "a").is_empty()
        );
    }
}

#[test]
fn one_desk_that_fetches_without_end_does_not_keep_another_from_catching_up() {
    for pace in [0, u32::MAX] {
        let mut siege = Siege::new(1);
        siege.bus.net.cut(siege.honest);
        siege.bus.run(ms(300));
        siege.bus.net.heal();
        siege.flood(|siege, _| (siege.mad[0].0.address(), siege.fetch_everything(siege.mad[0].1, pace)));
        assert!(siege.bus.worst_latency(siege.honest) < ms(500));
    }
}

/// The rate limiter reckons 5 µs for a datagram, so 5% of a publisher's time is 10,000 a second.
#[test]
fn one_desk_that_asks_for_everything_gets_about_a_twentieth_of_the_publishers_time() {
    ask_for_everything(Siege::new(1));
}

#[test]
fn one_desk_that_keeps_asking_for_a_full_window_gets_about_a_twentieth_of_the_publishers_time() {
    let mut siege = Siege::new(1);
    siege.bus.run(ms(10_000));
    ask_for_everything(siege);
}

/// The first time, it cannot be told from a desk that was paused for the whole window.
#[test]
fn one_desk_that_asks_for_the_window_in_order_gets_it_at_once_the_first_time_only() {
    let mut siege = Siege::new(1);
    let (from, token) = siege.mad[0];
    siege.bus.run(ms(10_000));
    let newest = *siege.bus.published(siege.feed, "a").end();
    let packets = [(); 3].map(|()| {
        let before = siege.bus.publisher(siege.feed).0.counters().catch_up_sent;
        // Eight seconds of the feed, in two fifths of a second.
        for first in (newest - 40_000..newest).step_by(1000) {
            let hole = Position::start_of(first)..Position::start_of(first + 1000);
            let bytes = siege.fetch(token, u32::MAX, hole).into();
            let fetch = Datagram { from, to: siege.feed, is_multicast: false, purpose: Purpose::Fetch, bytes };
            siege.bus.net.inject(siege.bus.now(), fetch);
            siege.bus.run(ms(10));
        }
        siege.bus.publisher(siege.feed).0.counters().catch_up_sent - before
    });
    assert!(packets[0] >= 40_000 && packets[1] + packets[2] < 16_000, "{packets:?}");
}

/// This is why a backlog is not rationed: at a twentieth of the publisher's time, most of the burst would expire.
#[test]
fn a_desk_that_missed_a_burst_gets_it_all_in_the_last_second_of_the_window() {
    let (mut bus, feed, desk) = Bus::pair();
    bus.keep_publishing(feed, "a", 1000, ms(10));
    bus.run(ms(10_000));
    bus.net.cut(desk);
    bus.keep_publishing(feed, "a", 1000, TICK / 10);
    bus.run(ms(400));
    bus.stop_publishing();
    bus.run(ms(8600));
    bus.net.heal();
    bus.run(ms(2000));
    bus.assert_got_all(desk, feed, "a");
}

fn ask_for_everything(mut siege: Siege) {
    let before = siege.bus.publisher(siege.feed).0.counters().bytes_sent;
    let (from, token) = siege.mad[0];
    let bytes = siege.fetch_everything(token, u32::MAX).into();
    let fetch = Datagram { from, to: siege.feed, is_multicast: false, purpose: Purpose::Fetch, bytes };
    for _ in 0..500 {
        siege.bus.net.inject(siege.bus.now(), fetch.clone());
        siege.bus.run(ms(2));
    }
    let counters = siege.bus.publisher(siege.feed).0.counters();
    let (packets, megabits) = (counters.catch_up_sent, (counters.bytes_sent - before) / 125_000);
    assert!(packets < 20_000, "500 fetches in a second drew {packets} packets, {megabits} Mbit");
}

/// It waits until the publisher has forgotten its sweep.
#[test]
fn a_desk_that_asks_for_the_window_in_fits_gets_at_most_twice_the_feed_and_three_windows() {
    let mut siege = Siege::new(1);
    let (from, token) = siege.mad[0];
    let bytes = siege.fetch_everything(token, u32::MAX).into();
    let fetch = Datagram { from, to: siege.feed, is_multicast: false, purpose: Purpose::Fetch, bytes };
    siege.bus.run(ms(10_000));
    for _ in 0..8 {
        for _ in 0..50 {
            siege.bus.net.inject(siege.bus.now(), fetch.clone());
            siege.bus.run(ms(10));
            siege.sent.take();
        }
        siege.bus.run(ms(2500));
    }
    // Twice the feed for 24 s, three windows, and a tenth for what a window holds besides messages.
    let packets = siege.bus.publisher(siege.feed).0.counters().catch_up_sent;
    assert!(packets < (2 * 24 + 3 * 10) * 5000 * 11 / 10, "{packets}");
}
