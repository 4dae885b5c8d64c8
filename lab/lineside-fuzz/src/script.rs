//! What a script can make the applications, the network and an attacker do.

use std::time::Duration;

use arbitrary::{Arbitrary, Unstructured};
use lineside_proto::Purpose;
use lineside_proto::wire::{Body, Packet};

use crate::edit::Edit;
use crate::network::address;
use crate::rig::{Datagram, Rig};

/// Who is sent forgeries. The second desk never is, so its events are checked to the end.
#[derive(Clone, Copy)]
pub enum Victim {
    Decoder,
    Publisher,
    Subscriber,
    /// The first desk of the wide rig, and its publisher.
    Watcher,
}

#[derive(Arbitrary, Debug)]
enum Step {
    Publish {
        topic: u8,
        size: u8,
        count: u8,
    },
    /// A packet for each message, over a stretch of time: what makes a lane busy.
    Stream {
        topic: u8,
        size: u8,
        count: u8,
        gap: u8,
    },
    Run {
        time: u8,
    },
    Freeze {
        time: u8,
    },
    Lose {
        desk: bool,
        pattern: u32,
    },
    CutOff {
        desk: bool,
        is_cut_off: bool,
    },
    Replay {
        age: u8,
    },
    Forge {
        age: u8,
        kind: Option<u8>,
        edits: (Edit, Option<Edit>, Option<Edit>),
        from: Option<u8>,
    },
    Resubscribe {
        desk: bool,
        pattern: u8,
        rewind: u8,
    },
    Chorus {
        purpose: u8,
        age: u8,
        loss: u8,
    },
    Close,
    Restart,
}

pub fn run(input: &[u8], victim: Victim) {
    let (mut rig, mut input) = (Rig::new(matches!(victim, Victim::Watcher)), Unstructured::new(input));
    match victim {
        Victim::Decoder => call_for_parity(&mut rig),
        Victim::Watcher => call_for_the_rare_kinds(&mut rig),
        Victim::Publisher | Victim::Subscriber => {}
    }
    while let (true, Ok(step)) = (rig.has_fuel() && !input.is_empty(), input.arbitrary()) {
        take(step, victim, &mut rig);
    }
    rig.run(Duration::from_millis(30));
}

fn call_for_parity(rig: &mut Rig) {
    rig.join_in(Purpose::Control, 0, 18_000);
    rig.run(Duration::from_millis(100));
    rig.publish(0, 3000);
    rig.run(Duration::from_millis(5));
    rig.miss_the_last_packets();
    rig.run(Duration::from_millis(30));
    let is_parity = |bytes| matches!(Packet::parse(bytes), Ok(Packet { body: Body::Parity(_), .. }));
    assert!(rig.tape.iter().any(|datagram| is_parity(&datagram.bytes)), "the decoder would go untested");
}

fn call_for_the_rare_kinds(rig: &mut Rig) {
    (128..140).for_each(|topic| rig.publish(topic, 300));
    let has = |rig: &Rig, is_it: fn(&Body<'_>) -> bool| {
        rig.tape.iter().any(|datagram| Packet::parse(&datagram.bytes).is_ok_and(|packet| is_it(&packet.body)))
    };
    rig.resubscribe(0, 128, Duration::ZERO);
    rig.publish(128, 10);
    rig.run(Duration::from_millis(250));
    assert!(has(rig, |it| matches!(it, Body::SnapshotOffer(_))), "snapshots would go untested");
    assert!(has(rig, |it| matches!(it, Body::Digest(_))), "digests would go untested");
    assert!(has(rig, |it| matches!(it, Body::Knock(_))), "`peers` would go untested");
}

fn take(step: Step, victim: Victim, rig: &mut Rig) {
    match step {
        Step::Publish { topic, size, count } => (0..=count % 32).for_each(|_| rig.publish(topic, bytes(size))),
        Step::Stream { topic, size, count, gap } => {
            for turn in 0..=count % 64 {
                rig.publish(topic, bytes(size % 64) + usize::from(turn) * 7 % 50);
                rig.flush();
                rig.run(Duration::from_micros(gap.into()) * 20);
            }
        }
        Step::Run { time } => rig.run(duration(time)),
        Step::Freeze { time } => rig.freeze(duration(time) * 30),
        Step::Lose { desk, pattern } => rig.desks[usize::from(desk)].losses = pattern,
        Step::CutOff { desk, is_cut_off } => rig.desks[usize::from(desk)].is_cut_off = is_cut_off,
        Step::Replay { age } => _ = rig.tape.get(age.into()).cloned().map(|datagram| rig.deliver(&datagram)),
        Step::Forge { age, kind, edits, from } => {
            // Choosing by the packet's kind lets a script reach the rare ones.
            let is_chosen = |it: &&Datagram| victim.gets(it) && kind.is_none_or(|kind| it.bytes[2] % 64 == kind % 64);
            let Some(mut forgery) = rig.tape.iter().filter(is_chosen).nth(usize::from(age % 16)).cloned() else {
                return;
            };
            [Some(edits.0), edits.1, edits.2].iter().flatten().for_each(|edit| edit.apply(&mut forgery.bytes));
            forgery.bytes.truncate(rig.settings.max_datagram);
            forgery.from = from.map_or(forgery.from, address);
            rig.desks[0].witness.was_lied_to |= forgery.to.is_some();
            // A forged question about where to start gets an answer that its desk cannot tell from its own.
            rig.desks[0].witness.has_resubscribed = true;
            rig.desks[1].witness.has_resubscribed |= forgery.to.is_none();
            rig.deliver(&forgery);
        }
        Step::Resubscribe { desk, pattern, rewind } => rig.resubscribe(desk.into(), pattern, duration(rewind)),
        Step::Chorus { purpose, age, loss } => {
            let purpose = [Purpose::Control, Purpose::Nak, Purpose::Fetch][usize::from(purpose % 3)];
            rig.join_in(purpose, usize::from(age % 4), u32::from(loss) * 1000);
        }
        Step::Close => rig.close(),
        Step::Restart => rig.restart(),
    }
}

impl Victim {
    fn gets(self, datagram: &Datagram) -> bool {
        let is_on_a_lane =
            matches!(datagram.purpose, Purpose::Data | Purpose::Parity | Purpose::Repair | Purpose::Probe);
        match self {
            Self::Decoder => datagram.to == Some(0) && is_on_a_lane,
            Self::Publisher => datagram.to.is_none(),
            Self::Subscriber => datagram.to == Some(0),
            Self::Watcher => datagram.to != Some(1),
        }
    }
}

/// Up to 8 KB, most of them small.
fn bytes(size: u8) -> usize {
    usize::from(size).pow(2) / 8
}

/// Up to 3.3 s, most of them short.
fn duration(time: u8) -> Duration {
    Duration::from_nanos(u64::from(time).pow(3) * 200)
}
