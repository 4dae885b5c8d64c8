//! A stream against a naive model, which keeps a set of the pieces that have arrived and looks through it.
//! The short path for a record that is simply next must also leave the stream just as the full path does.

use std::collections::BTreeSet;
use std::time::Duration;

use proptest::prelude::*;

use super::Stream;
use crate::subscriber::presence::Directory;
use crate::subscriber::streams::sink::Outlet;
use crate::subscriber::streams::{Hold, Inbox, JoinPoint, QueuedEvent, Sink};
use crate::wire::{CatalogEntry, Record};
use crate::{Cause, Instant, Position, Settings, StreamId, TopicId};

const MESSAGES: u64 = 12;

#[derive(Debug, Clone)]
enum Step {
    Arrives(Position),
    Located(u64),
    ExpiredBefore(u64),
    HoldIsDropped,
}

#[derive(Debug, PartialEq)]
enum Outcome {
    Delivered(u64, Vec<u8>),
    Lost(u64),
    MayBeLostFrom(u64),
}

/// Every third message is in pieces.
fn pieces(seq: u64) -> impl DoubleEndedIterator<Item = Position> {
    (0..if seq.is_multiple_of(3) { 3 } else { 1 }).map(move |piece| Position { seq, piece })
}

fn bytes_at(position: Position) -> [u8; 2] {
    [position.seq as u8, position.piece as u8]
}

fn steps() -> impl Strategy<Value = Vec<Step>> {
    let positions: Vec<_> = (1..=MESSAGES).flat_map(pieces).collect();
    let step = prop_oneof![
        30 => proptest::sample::select(positions).prop_map(Step::Arrives),
        4 => (1..5u64).prop_map(Step::Located),
        2 => (1..=MESSAGES).prop_map(Step::ExpiredBefore),
        1 => Just(Step::HoldIsDropped),
    ];
    proptest::collection::vec(step, 0..80)
}

#[derive(Default)]
struct Model {
    arrived: BTreeSet<Position>,
    next: Option<u64>,
    /// The last message of which a piece, and not the last, came in its turn.
    begun: u64,
    newest_whole: u64,
    outcomes: Vec<Outcome>,
}

impl Model {
    fn take(&mut self, step: &Step) {
        match *step {
            Step::Arrives(at) => {
                let is_last_piece = pieces(at.seq).next_back() == Some(at);
                self.arrived.insert(at);
                if !is_last_piece && self.next == Some(at.seq) {
                    self.begun = at.seq;
                }
                self.newest_whole = self.newest_whole.max(at.seq - u64::from(!is_last_piece));
            }
            Step::Located(seq) => self.next = self.next.or(Some(seq)),
            Step::ExpiredBefore(seq) => {
                self.newest_whole = self.newest_whole.max(seq - 1);
                self.advance(seq);
            }
            // Once the next message is begun, its pieces are being assembled, not held.
            Step::HoldIsDropped => {
                let next =
                    self.next.filter(|&seq| self.begun == seq || self.arrived.contains(&Position::start_of(seq)));
                self.arrived.retain(|at| Some(at.seq) == next);
            }
        }
        self.advance(0);
    }

    fn advance(&mut self, give_up_before: u64) {
        while let Some(seq) = self.next {
            if pieces(seq).all(|at| self.arrived.contains(&at)) {
                self.outcomes.push(Outcome::Delivered(seq, pieces(seq).flat_map(bytes_at).collect()));
            } else if seq < give_up_before {
                self.outcomes.push(Outcome::Lost(seq));
            } else {
                return;
            }
            self.next = Some(seq + 1);
        }
    }

    fn end(&mut self) {
        self.next = self.next.or(Some(1));
        self.advance(self.newest_whole + 1);
        self.outcomes.extend(self.next.map(Outcome::MayBeLostFrom));
    }
}

type Receive = fn(&mut Stream, &Record<'_>, &mut Outlet<'_>);

fn take(stream: &mut Stream, step: &Step, receive: Receive, outlet: &mut Outlet<'_>) {
    match *step {
        Step::Arrives(position) => {
            let (pieces, bytes) = (pieces(position.seq).count() as u16, &bytes_at(position));
            receive(stream, &Record { stamp: Default::default(), topic: TopicId(0), position, pieces, bytes }, outlet);
        }
        Step::Located(seq) => stream.start_at(seq, outlet),
        Step::ExpiredBefore(seq) => {
            stream.learn_of(seq - 1);
            stream.settle_before(seq, Cause::Expired, outlet);
        }
        Step::HoldIsDropped => stream.drop_held(outlet.hold),
    }
}

fn outcomes(inbox: &Inbox) -> Vec<Outcome> {
    let each = inbox.waiting().flat_map(|(_, event, chunk)| match event.clone() {
        QueuedEvent::Message { seq, payload, .. } => vec![Outcome::Delivered(seq, chunk.bytes_of(payload).to_vec())],
        QueuedEvent::Loss { first, last: Some(last), .. } => (first..=last).map(Outcome::Lost).collect(),
        QueuedEvent::Loss { first, last: None, .. } => vec![Outcome::MayBeLostFrom(first)],
        other => panic!("{other:?} is not a stream's to tell"),
    });
    each.collect()
}

fn compare(steps: &[Step], defers: bool) -> Result<(), TestCaseError> {
    prop_assert_eq!(follow(steps, defers, Stream::receive)?, follow(steps, defers, Stream::receive_any)?);
    Ok(())
}

/// Checks a stream against the model. Returns all of its state, and the counters, as they were before its end.
fn follow(steps: &[Step], defers: bool, receive: Receive) -> Result<String, TestCaseError> {
    let (mut inbox, mut hold) = (Inbox::default(), Hold::new(Settings::default().held_bytes));
    hold.deliverable_bytes = if defers { 0 } else { usize::MAX };
    let mut sink = Sink {
        inbox: &mut inbox,
        hold: &mut hold,
        counters: &mut Default::default(),
        merger: &mut Default::default(),
        now: Instant::default(),
        has_watcher: false,
    };
    let mut directory = Directory::default();
    directory.add_stream();
    let topic = directory.add(
        &CatalogEntry { topic: "a", kind: Default::default(), stream: StreamId(0), stream_name: None },
        Default::default(),
    );
    let mut stream = Stream::new(directory.set_wanted(topic, true), Some(Duration::ZERO));
    stream.want(JoinPoint { since: Instant::default(), rewind: Duration::ZERO });
    let outlet = &mut sink.outlet(&directory, 0);
    let mut model = Model::default();

    // The model does not know what is still held while a delivery is put off.
    for step in steps.iter().filter(|step| !(defers && matches!(step, Step::HoldIsDropped))) {
        take(&mut stream, step, receive, outlet);
        model.take(step);
        if stream.is_deferred {
            prop_assert!(model.outcomes.starts_with(&outcomes(outlet.inbox)));
            // What merely waits for its turn is no hole. One beyond it may show now, or when the wait ends.
            prop_assert!(!stream.has_hole() || model.next.unwrap() <= model.newest_whole);
            continue;
        }
        prop_assert_eq!(&outcomes(outlet.inbox), &model.outcomes);
        if let Some(next) = model.next {
            let holes: Vec<_> = stream.holes(Position::start_of(MESSAGES + 1)).collect();
            for at in (1..=MESSAGES).flat_map(pieces) {
                let is_lacking = at.seq >= next && !model.arrived.contains(&at);
                prop_assert_eq!(holes.iter().any(|hole| hole.contains(&at)), is_lacking, "{:?}", at);
            }
        }
    }
    let state = format!("{stream:?} {:?}", outlet.counters);
    stream.end(false, outlet);
    model.end();
    prop_assert_eq!(outcomes(&inbox), model.outcomes);
    prop_assert_eq!(hold.bytes(), 0);
    Ok(state)
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(8000))]

    #[test]
    fn tells_what_the_model_tells_and_asks_for_what_it_lacks(steps in steps(), defers in any::<bool>()) {
        compare(&steps, defers)?;
    }
}

#[test]
fn a_deferred_message_whose_last_piece_is_in_the_assembly_is_no_hole() {
    let arrives = |seq, piece| Step::Arrives(Position { seq, piece });
    let before = [arrives(9, 2), Step::Located(1), arrives(12, 1), arrives(9, 1), arrives(12, 0)];
    let after = [Step::ExpiredBefore(12), arrives(12, 0), arrives(12, 2)];
    compare(&[&before[..], &after].concat(), true).unwrap();
}
