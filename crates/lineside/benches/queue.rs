//! A desk's time for each event of a backlog, with ten times the topics and with ten times the queue.
//!
//! `cargo bench -p lineside --bench queue`. Both ends run in this thread with no sockets. The application is away for a
//! second, and then takes its events one poll at a time. The clock advances by the time that the desk really takes.

use std::net::SocketAddrV4;
use std::time::{Duration, Instant as RealInstant};

use lineside_proto::{Event, Instant, Loan, Publisher, Settings, Subscriber, SubscriptionId, TopicId};

const STEP: Duration = Duration::from_millis(1);
const RUNS: usize = 5;

/// Topics, and events in the queue.
const SIZES: [(u32, u32); 3] = [(4000, 100_000), (40_000, 100_000), (4000, 1_000_000)];

#[derive(Debug, Clone, Copy, PartialEq)]
enum Application {
    Reads,
    /// Half of its backlog is too old.
    HasMaxAge,
    AsksFreshnessOfEach,
    /// Its times are for each call.
    DropsEachTopic,
}

struct Pair {
    publisher: Publisher,
    desk: Subscriber,
    now: Instant,
    busy: Duration,
}

impl Pair {
    /// Runs both ends, and counts the desk's time.
    fn exchange(&mut self) {
        let (address, buffer) = (SocketAddrV4::new([192, 0, 2, 1].into(), 1000), &mut [0; 1472]);
        while let Some(sent) = self.publisher.poll_transmit(self.now, buffer) {
            self.time(|desk, now| desk.handle_datagram(now, address, &buffer[..sent.len]));
        }
        self.desk.note_drained(self.now);
        while let Some(sent) = self.time(|desk, now| desk.poll_transmit(now, buffer)) {
            self.publisher.handle_datagram(self.now, address, &buffer[..sent.len]);
        }
    }

    fn time<T>(&mut self, work: impl FnOnce(&mut Subscriber, Instant) -> T) -> T {
        let began = RealInstant::now();
        let outcome = work(&mut self.desk, self.now);
        self.busy += began.elapsed();
        outcome
    }
}

fn with_backlog(application: Application, (topics, events): (u32, u32)) -> (Pair, Vec<SubscriptionId>) {
    let now = Instant::default();
    let publisher = Publisher::new(Settings::default(), "feed", [1; 32], now).unwrap();
    let desk = Subscriber::new(Settings::default(), [2; 32], now).unwrap();
    let (mut pair, mut ids) = (Pair { publisher, desk, now, busy: Duration::ZERO }, Vec::new());
    for name in (0..topics).map(|n| format!("topic.{n}")) {
        pair.publisher.declare(now, &name).unwrap();
        ids.push(match application {
            Application::HasMaxAge => pair.desk.subscribe_within(now, &name, STEP * 500).unwrap(),
            _ => pair.desk.subscribe(now, &name, Duration::ZERO).unwrap(),
        });
    }
    let mut turns = (0..topics).map(TopicId).cycle();
    for step in 0..4000 {
        pair.now += STEP;
        for topic in turns.by_ref().take(if step < 1000 { 0 } else { events as usize / 1000 }) {
            pair.publisher.publish(pair.now, topic, &[0; 80]).unwrap();
        }
        pair.exchange();
        pair.desk.consume_events(if step < 3000 { usize::MAX } else { 0 });
    }
    (Pair { busy: Duration::ZERO, ..pair }, ids)
}

/// One poll for one event, as the library makes it. Says whether there was any.
fn poll(desk: &mut Subscriber, now: Instant, loan: &mut Loan, application: Application) -> bool {
    desk.check_freshness(now);
    desk.lend(now, 1, loan);
    let mut lent = loan.events();
    let event = desk.take_notice(now, &mut lent).or_else(|| lent.next_at(now).inspect(|_| desk.consume_lent(1)));
    if let (Some(Event::Message(message)), Application::AsksFreshnessOfEach) = (event, application) {
        desk.refresh(now);
        assert!(desk.freshness(now, message.topic).is_some());
    }
    let has_event = event.is_some();
    desk.end_loan(now, loan, 0);
    has_event
}

fn nanos_each(application: Application, size: (u32, u32)) -> f64 {
    let ((mut pair, ids), mut loan, mut count) = (with_backlog(application, size), Loan::default(), 0);
    if application == Application::DropsEachTopic {
        pair.time(|desk, now| ids[..1000].iter().for_each(|&id| assert!(desk.unsubscribe(now, id))));
        return pair.busy.as_nanos() as f64 / 1000.0;
    }
    while pair.desk.events(pair.now).len() > 0 && pair.busy < STEP * 3000 {
        let began = RealInstant::now();
        pair.time(|desk, now| {
            while began.elapsed() < STEP && poll(desk, now + began.elapsed(), &mut loan, application) {
                count += 1;
            }
        });
        pair.now += began.elapsed();
        pair.exchange();
    }
    pair.busy.as_nanos() as f64 / f64::from(count)
}

fn main() {
    use Application::*;
    println!("Nanoseconds for each event: the median of {RUNS} runs, their range, and the ratio to the first row.");
    for application in [Reads, HasMaxAge, AsksFreshnessOfEach, DropsEachTopic] {
        println!("{application:?}");
        let mut first = None;
        for size @ (topics, events) in SIZES {
            let mut runs = [(); RUNS].map(|()| nanos_each(application, size));
            runs.sort_by(f64::total_cmp);
            let [least, median, most] = [runs[0], runs[RUNS / 2], runs[RUNS - 1]];
            let ratio = median / *first.get_or_insert(median);
            println!("{topics:>8} topics {events:>8} waiting {median:>9.0} ({least:.0} to {most:.0}) {ratio:.2}");
        }
    }
}
