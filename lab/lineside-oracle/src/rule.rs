//! The rules, each named for the way in which it is broken.

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Rule {
    /// A subscription starts after something that the source gave after its time.
    LateStart,
    /// A delivery is not an event of the source.
    MadeUp,
    /// A delivery is from before every subscription that wanted it.
    Unasked,
    /// A delivery or notice overlaps or precedes an earlier one.
    Order,
    /// An owed event is neither delivered nor named.
    SilentGap,
    /// A rewind falls short without saying so.
    SilentRewind,
    /// A notice is empty, or names positions that the source has not reached.
    NoticeOfNothing,
    /// A rewind is refused positions although nothing later had been told, or that a running subscription already has.
    FalseOvertaken,
    /// Something comes outside its run's `NewRun` and `Closed`.
    RunsMixed,
    /// A run is closed that has not ended.
    FalseClose,
    /// Honest members are said to disagree.
    FalseDisagreement,
    /// Something is delivered after the last subscription to its topic has ended.
    AfterUnsubscribe,
    /// A subscription ends while it lacks old events, with no open notice.
    SilentUnsubscribe,
    /// A subscription's end gives a notice for a current topic that had all that any member may have published, or two.
    NeedlessUnsubscribeNotice,
    /// A member's record is delivered while it has no right to the topic.
    Forbidden,
    /// A notice names a record that the merge had taken.
    NamedWhatItHad,
    /// A notice comes although a sound member could be reached in time.
    NeedlessNotice,
    /// `TooOld` is given to a subscription with no `max_age`.
    FalseTooOld,
    /// A message waits behind a gap for longer than its `max_age`.
    HeldTooLong,
    /// A topic lacks an event from over a window ago, with no open notice.
    NoOpenNotice,
    /// A current topic lacks an event that is older than a lease and the skew.
    OldButCurrent,
    /// A current topic lacks an event that a member announced `behind_after` ago.
    KnownBehindButCurrent,
    /// A topic is not current although a sound member can be reached.
    NeedlessBehind,
    /// A topic's lag does not agree with whether it is current.
    WrongLag,
    /// Keys that are in step are not the source's.
    WrongPicture,
    /// A state topic is still out of step well after the faults have ended.
    NeverInStep,
    /// The reorder buffer is over its limit, or memory is kept for a topic that has ended.
    Memory,
}

#[derive(Debug, Clone)]
pub struct Breach {
    pub rule: Rule,
    pub detail: String,
}

pub type Verdict = Result<(), Breach>;

/// Returns a breach of the rule unless the condition holds. The other arguments go into its report.
#[macro_export]
macro_rules! require {
    ($holds:expr, $rule:ident $(, $detail:expr)*) => {
        let holds: bool = $holds;
        if !holds {
            let detail = format!("{:?}", ($(&$detail,)*));
            return Err($crate::Breach { rule: $crate::Rule::$rule, detail });
        }
    };
}
