//! What members have announced and when. This decides what is current and how long a gap has lasted.
//!
//! A member's lease lets it vouch between two calls to `alive`, on the assumption that its source has given nothing more.
//! That assumption is dropped for a reader that lacks what another member may have had by then.

use std::collections::VecDeque;
use std::time::Duration;

use crate::{MemberId, Position};

/// A heartbeat of a member that was level with its source.
#[derive(Debug, Clone, Copy, Hash)]
pub(super) struct Voucher {
    pub member: MemberId,
    pub through: Position,
    pub sent_at: Duration,
    /// When the member's application last said that it was level.
    pub level_at: Duration,
    pub lease_until: Duration,
}

/// One or more rises of the highest announced position.
#[derive(Debug, Clone, Copy, Hash)]
struct High {
    through: Position,
    /// When the first and the last of them were heard.
    first_at: Duration,
    last_at: Duration,
    /// A member may have had this position, or a later one, since then. After a cut that is long before it was heard.
    unseen_from: Duration,
}

#[derive(Debug, Clone, Hash)]
pub(super) struct Freshness {
    behind_after: Duration,
    max_history: usize,
    /// In the order of their sending. Beyond `max_history` some older ones are dropped, which can only make a topic seem staler.
    vouchers: VecDeque<Voucher>,
    /// Ascending in every field. Beyond `max_history` the older half is kept in less detail.
    highs: VecDeque<High>,
}

impl Freshness {
    pub fn new(behind_after: Duration, max_history: usize) -> Self {
        Self { behind_after, max_history: max_history.max(8), vouchers: VecDeque::new(), highs: VecDeque::new() }
    }

    /// The source has reached this position. The member that says so had not, as far as is known, at `unseen_from`.
    pub fn announce(&mut self, now: Duration, through: Position, unseen_from: Duration) {
        if self.highs.back().is_some_and(|last| through <= last.through) {
            return;
        }
        for high in self.highs.iter_mut().rev().take_while(|it| it.unseen_from > unseen_from) {
            high.unseen_from = unseen_from;
        }
        match self.highs.back_mut() {
            Some(last) if now < last.first_at + self.behind_after / 64 => {
                (last.through, last.last_at) = (through, last.last_at.max(now));
            }
            _ => self.highs.push_back(High { through, first_at: now, last_at: now, unseen_from }),
        }
        if self.highs.len() > self.max_history {
            let join =
                |earlier: &mut High, later: &High| (earlier.through, earlier.last_at) = (later.through, later.last_at);
            thin(&mut self.highs, |it| it.first_at, join);
        }
    }

    pub fn vouch(&mut self, voucher: Voucher) {
        if self.vouchers.len() >= self.max_history {
            thin(&mut self.vouchers, |it| it.sent_at, |_, _| {});
        }
        let place = self.vouchers.partition_point(|it| it.sent_at <= voucher.sent_at);
        self.vouchers.insert(place, voucher);
    }

    /// The member had lost its source by this time.
    pub fn end_leases(&mut self, member: MemberId, at: Duration) {
        for voucher in self.vouchers.iter_mut().filter(|voucher| voucher.member == member) {
            voucher.lease_until = voucher.lease_until.min(at);
        }
    }

    pub fn withdraw(&mut self, member: MemberId) {
        self.vouchers.retain(|voucher| voucher.member != member);
    }

    /// Forgets what no question about the last `window` needs.
    pub fn trim(&mut self, now: Duration, window: Duration) {
        while self.highs.get(1).is_some_and(|next| next.last_at + window <= now) {
            self.highs.pop_front();
        }
        while self.vouchers.pop_front_if(|voucher| voucher.sent_at + window <= now).is_some() {}
    }

    /// The highest position that had been announced `age` before `now`. It can err high.
    pub fn announced(&self, now: Duration, age: Duration) -> Position {
        self.highest(|high| high.first_at.saturating_add(age) <= now).unwrap_or(Position::ORIGIN)
    }

    /// A position that had certainly been announced before this time.
    pub fn surely_announced_before(&self, time: Duration) -> Option<Position> {
        self.highest(|high| high.last_at < time)
    }

    /// The position in the member's first voucher from this time on.
    pub fn first_vouched_since(&self, member: MemberId, time: Duration) -> Option<Position> {
        let later = self.vouchers.range(self.vouchers.partition_point(|it| it.sent_at < time)..);
        later.filter(|it| it.member == member).map(|it| it.through).next()
    }

    /// The lowest position whose [lag](Self::lag) is under `limit`.
    pub fn due(&self, now: Duration, limit: Duration) -> Option<Position> {
        let may_be_old = self.highest(|high| high.unseen_from.saturating_add(limit) <= now).unwrap_or_default();
        let recent = self.vouchers.iter().rev().take_while(|it| now.saturating_sub(it.sent_at) < limit);
        let needed = recent.filter(|it| self.age_of(it, now) < limit).map(|voucher| {
            if now.saturating_sub(voucher.level_at) < limit { voucher.through } else { voucher.through.max(may_be_old) }
        });
        Some(needed.min()?.max(self.announced(now, limit)))
    }

    /// How far behind a reader at this position is. A member that trails cannot hide what another has announced.
    pub fn lag(&self, now: Duration, position: Position) -> Option<Duration> {
        let lacked = self.highs.get(self.highs.partition_point(|high| high.through <= position));
        let mut vouched = None;
        for voucher in self.vouchers.iter().rev() {
            if vouched.is_some_and(|best| now.saturating_sub(voucher.sent_at) >= best) {
                break;
            } else if voucher.through <= position {
                let in_doubt_for = lacked.map(|high| now.saturating_sub(high.unseen_from.max(voucher.level_at)));
                let age = self.age_of(voucher, now).max(in_doubt_for.unwrap_or_default());
                vouched = Some(age.min(vouched.unwrap_or(Duration::MAX)));
            }
        }
        Some(vouched?.max(lacked.map_or(Duration::ZERO, |high| now.saturating_sub(high.first_at))))
    }

    /// The position of the last entry that passes a test, which all before it pass too.
    fn highest(&self, test: impl FnMut(&High) -> bool) -> Option<Position> {
        Some(self.highs[self.highs.partition_point(test).checked_sub(1)?].through)
    }

    /// A voucher is `behind_after` old at the latest when its lease ends, so a hung member vouches for no longer.
    fn age_of(&self, voucher: &Voucher, now: Duration) -> Duration {
        let since_lapse = now.checked_sub(voucher.lease_until).map(|it| it + self.behind_after);
        now.saturating_sub(voucher.sent_at).max(since_lapse.unwrap_or_default())
    }
}

/// Joins neighbours in the older half of a full history, so that about half as many are spread evenly over its time.
#[cold]
fn thin<T>(history: &mut VecDeque<T>, time: impl Fn(&T) -> Duration, join: impl Fn(&mut T, &T)) {
    let mut older = Vec::from_iter(history.drain(..history.len() / 2));
    let step = time(&older[older.len() - 1]).saturating_sub(time(&older[0])) / (older.len() / 2) as u32;
    older.dedup_by(|later, earlier| {
        let is_near = time(later) <= time(earlier) + step;
        if is_near {
            join(earlier, later);
        }
        is_near
    });
    older.into_iter().rev().for_each(|entry| history.push_front(entry));
}
