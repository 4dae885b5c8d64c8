//! What members have announced and when. This decides what is current and how long a gap has lasted.

use std::collections::VecDeque;
use std::time::Duration;

use crate::{MemberId, Position};

/// The length of each history: a window of 10 s for 20 members that beat 20 times a second. Going beyond it can only
/// make a topic seem staler than it is.
const MAX_HISTORY: usize = 4096;

/// A heartbeat of a member that was level with its source.
#[derive(Debug, Clone, Copy, Hash)]
struct Voucher {
    member: MemberId,
    through: Position,
    sent_at: Duration,
    lease_until: Duration,
}

#[derive(Debug, Clone, Hash)]
pub(super) struct Freshness {
    behind_after: Duration,
    /// In the order of their sending.
    vouchers: VecDeque<Voucher>,
    /// Each time at which the highest announced position rose, and that position.
    highs: VecDeque<(Duration, Position)>,
    /// When it last rose. Rises that come close together share an entry, which has the time of the first.
    rose_at: Duration,
}

impl Freshness {
    pub fn new(behind_after: Duration) -> Self {
        Self { behind_after, vouchers: VecDeque::new(), highs: VecDeque::new(), rose_at: Duration::ZERO }
    }

    /// The source has reached this position.
    pub fn announce(&mut self, now: Duration, position: Position) {
        let is_full = self.highs.len() == MAX_HISTORY;
        match self.highs.back_mut() {
            Some(last) if position <= last.1 => return,
            Some(last) if is_full || now < last.0 + self.behind_after / 64 => last.1 = position,
            _ => self.highs.push_back((now, position)),
        }
        self.rose_at = self.rose_at.max(now);
    }

    pub fn vouch(&mut self, member: MemberId, through: Position, sent_at: Duration, lease_until: Duration) {
        if self.vouchers.len() == MAX_HISTORY {
            self.vouchers.pop_front();
        }
        let place = self.vouchers.partition_point(|voucher| voucher.sent_at <= sent_at);
        self.vouchers.insert(place, Voucher { member, through, sent_at, lease_until });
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
        while self.highs.get(1).is_some_and(|next| next.0 + window <= now) {
            self.highs.pop_front();
        }
        while self.vouchers.pop_front_if(|voucher| voucher.sent_at + window <= now).is_some() {}
    }

    /// The highest position that had been announced `age` before `now`.
    pub fn announced(&self, now: Duration, age: Duration) -> Position {
        let later = self.highs.partition_point(|high| high.0.saturating_add(age) <= now);
        later.checked_sub(1).map_or(Position::ORIGIN, |index| self.highs[index].1)
    }

    /// A position that had certainly been announced before this time. [`Self::announced`] can err high.
    pub fn surely_announced_before(&self, time: Duration) -> Option<Position> {
        let begun = self.highs.partition_point(|high| high.0 < time);
        Some(self.highs[begun.checked_sub(if self.rose_at < time { 1 } else { 2 })?].1)
    }

    /// The position in the member's first voucher from this time on.
    pub fn first_vouched_since(&self, member: MemberId, time: Duration) -> Option<Position> {
        let later = self.vouchers.range(self.vouchers.partition_point(|it| it.sent_at < time)..);
        later.filter(|it| it.member == member).map(|it| it.through).next()
    }

    /// The lowest position whose [lag](Self::lag) is under `limit`.
    pub fn due(&self, now: Duration, limit: Duration) -> Option<Position> {
        let valid = self.vouchers.iter().filter(|voucher| self.age_of(voucher, now) < limit);
        Some(valid.map(|voucher| voucher.through).min()?.max(self.announced(now, limit)))
    }

    /// How far behind a reader at this position is. A member that trails cannot hide what another has announced.
    pub fn lag(&self, now: Duration, position: Position) -> Option<Duration> {
        let mut vouched = None;
        for voucher in self.vouchers.iter().rev() {
            if vouched.is_some_and(|best| now.saturating_sub(voucher.sent_at) >= best) {
                break;
            } else if voucher.through <= position {
                vouched = Some(self.age_of(voucher, now).min(vouched.unwrap_or(Duration::MAX)));
            }
        }
        let vouched = vouched?;
        let overtaken = self.highs.get(self.highs.partition_point(|high| high.1 <= position));
        Some(vouched.max(overtaken.map_or(Duration::ZERO, |high| now.saturating_sub(high.0))))
    }

    /// A voucher is `behind_after` old at the latest when its lease ends, so a hung member vouches for no longer.
    fn age_of(&self, voucher: &Voucher, now: Duration) -> Duration {
        let since_lapse = now.checked_sub(voucher.lease_until).map(|it| it + self.behind_after);
        now.saturating_sub(voucher.sent_at).max(since_lapse.unwrap_or_default())
    }
}
