//! Shows that every rule can fire, by spoiling what passes between a sound merge and its application.

use std::collections::VecDeque;

use lineside_merge::{Cause, MemberId, Position, Rights};
use lineside_oracle::{About, Item, Rule, Tick, View};

use crate::random::Scenario;

#[derive(Debug, Clone, Copy, Default)]
pub enum Spoiler {
    #[default]
    None,
    /// Loses the items for which this is true.
    Drop(fn(&Item) -> bool),
    Change(fn(&mut Item)),
    /// Puts another item after an item.
    Add(fn(Item) -> Option<Item>),
    View(fn(&mut View)),
    /// Changes the queue after a call to unsubscribe. It is also given the queue from before the call.
    Unsubscribe(fn(VecDeque<Item>, &mut VecDeque<Item>)),
    IgnoreRights,
    IgnoreMaxAge,
}

impl Spoiler {
    pub fn item(self, mut item: Item) -> impl Iterator<Item = Item> {
        let (is_kept, added) = match self {
            Self::Drop(is_lost) => (!is_lost(&item), None),
            Self::Add(add) => (true, add(item)),
            Self::Change(change) => {
                change(&mut item);
                (true, None)
            }
            _ => (true, None),
        };
        is_kept.then_some(item).into_iter().chain(added)
    }

    pub fn view(self, mut view: View) -> View {
        if let Self::View(change) = self {
            change(&mut view);
        }
        view
    }

    pub fn after_unsubscribe(self, before: VecDeque<Item>, after: &mut VecDeque<Item>) {
        if let Self::Unsubscribe(change) = self {
            change(before, after);
        }
    }

    pub fn rights(self, rights: Rights) -> Rights {
        if matches!(self, Self::IgnoreRights) { Rights::WholeFeed } else { rights }
    }

    pub fn max_age(self, max_age: Option<Tick>) -> Option<Tick> {
        max_age.filter(|_| !matches!(self, Self::IgnoreMaxAge))
    }
}

fn assert_fires(rule: Rule, spoiler: Spoiler) {
    let fires = |seed| {
        let mut scenario = Scenario::new(seed);
        scenario.world.desks.iter_mut().for_each(|desk| desk.spoiler = spoiler);
        scenario.run().is_err_and(|breach| breach.rule == rule)
    };
    assert!((0..1000).any(fires), "{rule:?} never fired");
}

/// Makes a test for each rule. The match makes it an error to leave one out.
macro_rules! each_rule_fires {
    ($($test:ident: $rule:ident, $spoiler:expr;)*) => {
        const _: fn(Rule) = |rule| match rule { $(Rule::$rule => {})* };
        $(#[test]
        fn $test() {
            assert_fires(Rule::$rule, $spoiler);
        })*
    };
}

fn start_later(item: &mut Item) {
    if let Item::Started { after, .. } = item {
        after.number = after.number.saturating_add(1);
    }
}

fn is_parting_notice(item: &Item) -> bool {
    matches!(item, Item::OpenLoss { cause: Cause::Unsubscribed, .. })
}

fn always_current(view: &mut View) {
    (view.is_current, view.is_lag_small) = (true, true);
}

each_rule_fires! {
    late_start_is_caught: LateStart, Spoiler::Change(start_later);
    unasked_message_is_caught: Unasked, Spoiler::Change(start_later);
    made_up_message_is_caught: MadeUp, Spoiler::Change(|item| {
        if let Item::Delivered { body, .. } = item { *body = None }
    });
    duplicate_is_caught: Order, Spoiler::Add(|item| matches!(item, Item::Delivered { .. }).then_some(item));
    silent_gap_is_caught: SilentGap, Spoiler::Drop(|item| matches!(item, Item::Loss { cause: Cause::Expired, .. }));
    silent_rewind_is_caught: SilentRewind,
        Spoiler::Drop(|item| matches!(item, Item::Loss { cause: Cause::Overtaken, .. }));
    empty_notice_is_caught: NoticeOfNothing, Spoiler::Change(|item| {
        if let Item::Loss { after, through, .. } = item { *through = *after }
    });
    false_overtaken_is_caught: FalseOvertaken, Spoiler::Change(|item| {
        if let Item::Loss { about: About::Topic(_), cause, .. } = item { *cause = Cause::Overtaken }
    });
    mixed_runs_are_caught: RunsMixed, Spoiler::Drop(|item| matches!(item, Item::Closed(_)));
    false_close_is_caught: FalseClose,
        Spoiler::Add(|item| if let Item::NewRun(run) = item { Some(Item::Closed(run)) } else { None });
    false_disagreement_is_caught: FalseDisagreement, Spoiler::Add(|_| Some(Item::Disagreement));
    delivery_after_unsubscribe_is_caught: AfterUnsubscribe, Spoiler::Unsubscribe(|before, after| *after = before);
    silent_unsubscribe_is_caught: SilentUnsubscribe,
        Spoiler::Unsubscribe(|_, after| after.retain(|item| !is_parting_notice(item)));
    second_unsubscribe_notice_is_caught: NeedlessUnsubscribeNotice,
        Spoiler::Unsubscribe(|_, after| after.extend(after.back().copied().filter(is_parting_notice)));
    forbidden_member_is_caught: Forbidden, Spoiler::Change(|item| {
        if let Item::Delivered { member, .. } = item { *member = MemberId(4) }
    });
    notice_for_held_record_is_caught: NamedWhatItHad, Spoiler::Change(|item| {
        if let Some((name, after, through)) = item.range() {
            *item = Item::Loss { about: About::Topic(name), after, through, cause: Cause::Expired };
        }
    });
    needless_notice_is_caught: NeedlessNotice,
        Spoiler::Add(|_| Some(Item::OpenLoss { about: About::Feed, after: Position::ORIGIN, cause: Cause::Stalled }));
    false_too_old_is_caught: FalseTooOld, Spoiler::Change(|item| {
        if let Item::Loss { cause: cause @ Cause::Expired, .. } = item { *cause = Cause::TooOld }
    });
    ignored_max_age_is_caught: HeldTooLong, Spoiler::IgnoreMaxAge;
    missing_open_notice_is_caught: NoOpenNotice,
        Spoiler::Drop(|item| matches!(item, Item::OpenLoss { cause: Cause::Stalled, .. }));
    old_but_current_is_caught: OldButCurrent, Spoiler::View(always_current);
    current_behind_announcement_is_caught: KnownBehindButCurrent, Spoiler::View(always_current);
    needless_behind_is_caught: NeedlessBehind,
        Spoiler::View(|view| (view.is_current, view.is_lag_small) = (false, false));
    wrong_lag_is_caught: WrongLag, Spoiler::View(|view| view.is_lag_small = true);
    wrong_picture_is_caught: WrongPicture, Spoiler::Drop(|item| matches!(item, Item::OutOfStep(_)));
    never_in_step_is_caught: NeverInStep, Spoiler::Drop(|item| matches!(item, Item::InStep { .. }));
    kept_tombstone_is_caught: Memory, Spoiler::Drop(|item| matches!(item, Item::Dropped(_)));
}

#[test]
fn believing_a_restricted_members_silence_is_caught() {
    assert_fires(Rule::SilentGap, Spoiler::IgnoreRights);
}
