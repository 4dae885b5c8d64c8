//! Sets of moments, such as those in which a node was stopped or cut off.

use crate::record::Micros;

/// Later than any run, with room for arithmetic.
pub(super) const NEVER: Micros = Micros::MAX / 4;

#[derive(Clone, Default)]
pub(super) struct Spans {
    /// In order, and apart.
    spans: Vec<(Micros, Micros)>,
    /// The length of all before each.
    before: Vec<Micros>,
}

impl Spans {
    pub fn iter(&self) -> impl Iterator<Item = (Micros, Micros)> + '_ {
        self.spans.iter().copied()
    }

    /// How much of this time is in the set.
    pub fn within(&self, from: Micros, until: Micros) -> Micros {
        (self.up_to(until) - self.up_to(from)).max(0)
    }

    /// How much of it is not.
    pub fn outside(&self, from: Micros, until: Micros) -> Micros {
        (until - from).max(0) - self.within(from, until)
    }

    /// The parts of this time that are not.
    pub fn gaps(&self, from: Micros, until: Micros) -> Vec<(Micros, Micros)> {
        let starts = [from].into_iter().chain(self.iter().map(|(_, end)| end.max(from)));
        let ends = self.iter().map(|(start, _)| start.min(until)).chain([until]);
        starts.zip(ends).filter(|(start, end)| start < end).collect()
    }

    /// When so much time outside the set has passed.
    pub fn after_outside(&self, from: Micros, mut length: Micros) -> Micros {
        let enough = self.gaps(from, NEVER).into_iter().find_map(|(start, end)| {
            length -= end - start;
            (length <= 0).then_some(end + length)
        });
        enough.unwrap_or(NEVER)
    }

    fn up_to(&self, time: Micros) -> Micros {
        match self.spans.partition_point(|span| span.0 < time).checked_sub(1) {
            Some(last) => self.before[last] + time.min(self.spans[last].1) - self.spans[last].0,
            None => 0,
        }
    }
}

impl FromIterator<(Micros, Micros)> for Spans {
    fn from_iter<I: IntoIterator<Item = (Micros, Micros)>>(spans: I) -> Self {
        let mut sorted: Vec<_> = spans.into_iter().filter(|(from, until)| from < until).collect();
        sorted.sort_unstable();
        let mut set = Self::default();
        for (from, until) in sorted {
            match set.spans.last_mut() {
                Some(last) if from <= last.1 => last.1 = last.1.max(until),
                _ => {
                    set.before.push(set.up_to(from));
                    set.spans.push((from, until));
                }
            }
        }
        set
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn overlapping_spans_count_once() {
        let spans: Spans = [(20, 30), (0, 10), (5, 12), (22, 25), (40, 40)].into_iter().collect();
        assert_eq!([spans.within(-5, 50), spans.within(8, 24), spans.within(24, 8)], [22, 8, 0]);
        assert_eq!([spans.outside(-5, 50), spans.outside(8, 24), spans.outside(24, 8)], [33, 8, 0]);
        assert_eq!([spans.gaps(-5, 25), spans.gaps(8, 50)], [[(-5, 0), (12, 20)], [(12, 20), (30, 50)]]);
        assert_eq!([spans.after_outside(8, 3), spans.after_outside(8, 9)], [15, 31]);
    }
}
