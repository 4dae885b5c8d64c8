//! Shows that the desks' judges catch a wrong answer, by spoiling what a sound desk is told.

use std::panic::{AssertUnwindSafe, catch_unwind};

use lineside_proto::{Cause, Disagreement, Event, Seq};
use lineside_state::Update;

use super::cases::{MESSAGES, STATE};
use super::railway::Railway;

#[derive(Debug, Clone, Copy, Default, PartialEq)]
pub enum Spoiler {
    #[default]
    None,
    DropsAMessage,
    RepeatsMessages,
    RenumbersMessages,
    DropsRetirements,
    HidesBehind,
    HidesOpenNotices,
    HidesNoticesOf(Cause),
    WidensNotices,
    HidesClosed,
    ClosesEarly,
    Disagrees,
    DropsAChange,
    DropsDeletes,
    HidesStale,
    HidesOutOfDate,
}

impl Spoiler {
    pub fn event(self, mut event: Event<'_>) -> impl Iterator<Item = Event<'_>> {
        let mut extra = None;
        let is_hidden = match (self, &mut event) {
            (Self::DropsAMessage, Event::Message(it)) => it.payload.ends_with(b".2"),
            (Self::DropsRetirements, Event::Retired(_))
            | (Self::HidesBehind, Event::Behind(_))
            | (Self::HidesClosed, Event::Closed(_)) => true,
            (Self::HidesOpenNotices, Event::Loss(it)) => it.last.is_none(),
            (Self::HidesNoticesOf(cause), Event::Loss(it)) => it.cause == cause,
            (_, Event::Message(it)) => {
                it.seq.0 += u64::from(self == Self::RenumbersMessages);
                extra = match self {
                    Self::RepeatsMessages => Some(Event::Message(*it)),
                    Self::ClosesEarly => Some(Event::Closed(it.source)),
                    Self::Disagrees => Some(Event::Disagreement(Disagreement::new(it.source, it.topic, it.seq))),
                    _ => None,
                };
                false
            }
            (Self::WidensNotices, Event::Loss(it)) => {
                it.last = it.last.map(|last| Seq(last.0 + 1000));
                false
            }
            _ => false,
        };
        (!is_hidden).then_some(event).into_iter().chain(extra)
    }

    pub fn hides(self, update: &Update<'_>) -> bool {
        match (self, update) {
            (Self::DropsAChange, Update::Put { value, .. }) => value.ends_with(b".2"),
            (Self::DropsDeletes, Update::Delete { .. } | Update::Removed { .. })
            | (Self::HidesStale, Update::Stale { .. } | Update::Fresh { .. })
            | (Self::HidesOutOfDate, Update::OutOfDate { .. }) => true,
            _ => false,
        }
    }
}

/// A story that has every kind of event.
fn tell_spoilt(spoiler: Spoiler) {
    let mut it = Railway::with_members(1, 1);
    (it.readers[0].spoiler, it.viewers[0].spoiler) = (spoiler, spoiler);
    it.advance(3);
    it.arrive();
    it.advance(3);
    it.cut(0);
    it.advance(3);
    it.run(3000);
    it.heal(0);
    it.run(1000);
    it.advance(1);
    it.unsubscribe();
    it.advance(1);
    it.subscribe(0);
    it.run(200);
    it.advance(1);
    it.subscribe(1000);
    it.run(1000);
    it.cut(0);
    it.advance(1);
    it.run(1000);
    it.unsubscribe();
    it.heal(0);
    it.subscribe(0);
    it.run(500);
    it.begin_next_run(true);
    it.start(0, 0);
    [MESSAGES, STATE].into_iter().for_each(|name| _ = it.make(name, 1));
    it.run(1000);
    it.assert_all_is_well();
}

#[test]
fn each_kind_of_wrong_answer_breaks_its_rule() {
    tell_spoilt(Spoiler::None);
    for (spoiler, rule) in [
        (Spoiler::DropsAMessage, "SilentGap"),
        (Spoiler::RepeatsMessages, "Order"),
        (Spoiler::RenumbersMessages, "MadeUp"),
        (Spoiler::DropsRetirements, "SilentGap"),
        (Spoiler::HidesBehind, "OldButCurrent"),
        (Spoiler::HidesOpenNotices, "NoOpenNotice"),
        (Spoiler::HidesNoticesOf(Cause::Expired), "OldButCurrent"),
        (Spoiler::HidesNoticesOf(Cause::Overtaken), "SilentRewind"),
        (Spoiler::HidesNoticesOf(Cause::Unsubscribed), "SilentUnsubscribe"),
        (Spoiler::WidensNotices, "NoticeOfNothing"),
        (Spoiler::HidesClosed, "RunsMixed"),
        (Spoiler::ClosesEarly, "FalseClose"),
        (Spoiler::Disagrees, "FalseDisagreement"),
        (Spoiler::DropsAChange, "SilentGap"),
        (Spoiler::DropsDeletes, "WrongPicture"),
        (Spoiler::HidesStale, "OldButCurrent"),
        (Spoiler::HidesOutOfDate, "OldButCurrent"),
    ] {
        let panic = catch_unwind(AssertUnwindSafe(|| tell_spoilt(spoiler))).err();
        let message = panic.as_ref().and_then(|it| it.downcast_ref::<String>());
        assert!(message.is_some_and(|it| it.starts_with(rule)), "{spoiler:?} should break {rule}: {message:?}");
    }
}

#[test]
#[should_panic(expected = "SilentGap")]
fn a_backlog_is_still_owed_after_its_subscription_is_replaced() {
    let mut it = Railway::with_members(1, 1);
    it.readers[0].spoiler = Spoiler::DropsAMessage;
    it.advance(1);
    it.cut_desks_off(true);
    it.advance(2);
    it.subscribe(0);
    it.cut_desks_off(false);
    it.run(4000);
    it.assert_all_is_well();
}
