//! The topics that a publisher has promised to keep to, so that its silence casts doubt on no others.

use std::collections::BTreeSet;

use compact_str::CompactString;

use crate::Error;
use crate::topic::{self, MAX_TOPIC_BYTES};

/// Patterns with a space between them, as on the wire. The default has none, and allows any topic.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub(crate) struct Scope(Option<CompactString>);

impl Scope {
    /// Every heartbeat carries it, so it is kept short.
    pub fn new(patterns: &[String]) -> Result<Self, Error> {
        patterns.iter().try_for_each(|pattern| topic::check_pattern(pattern))?;
        let text = patterns.join(" ");
        if text.len() > MAX_TOPIC_BYTES {
            return Err(Error::BadSetting {
                setting: "scope",
                limit: "at most 200 bytes, counting one between patterns",
            });
        }
        Ok(Self((!patterns.is_empty()).then(|| text.into())))
    }

    /// A scope that allows all that these checked patterns select. If they do not fit, they are cut to fewer tokens.
    pub fn covering<'a>(patterns: impl Iterator<Item = &'a str> + Clone) -> Self {
        let cut_to = |tokens: usize| {
            let (mut kept, mut bytes) = (BTreeSet::new(), 0);
            for pattern in patterns.clone() {
                let cut = match pattern.match_indices('.').nth(tokens - 1) {
                    Some((dot, _)) => format!("{}.>", &pattern[..dot]),
                    None => pattern.to_owned(),
                };
                let len = cut.len();
                bytes += if kept.insert(cut) { len + 1 } else { 0 };
                if bytes > MAX_TOPIC_BYTES + 1 {
                    return None;
                }
            }
            Some(Vec::from_iter(kept).join(" "))
        };
        let text = [usize::MAX, 3, 2, 1].into_iter().find_map(cut_to);
        Self(Some(text.map_or(">".into(), Into::into)))
    }

    pub fn patterns(&self) -> impl Iterator<Item = &str> {
        self.0.as_deref().unwrap_or(">").split(' ').filter(|it| !it.is_empty())
    }

    /// One that is absent or malformed allows any topic, which can only add to the doubt.
    pub fn from_wire(text: Option<&str>) -> Self {
        let is_valid =
            |it: &&str| it.len() <= MAX_TOPIC_BYTES && it.split(' ').all(|it| topic::check_pattern(it).is_ok());
        Self(text.filter(is_valid).map(CompactString::from))
    }

    pub fn to_wire(&self) -> Option<&str> {
        self.0.as_deref()
    }

    pub fn is_stated(&self) -> bool {
        self.0.is_some()
    }

    /// A scope never changes within an epoch, but a packet that is short of room leaves it out. Says whether this is news.
    pub fn learn(&mut self, text: Option<&str>) -> bool {
        let is_unknown = !self.is_stated();
        if is_unknown {
            *self = Self::from_wire(text);
        }
        is_unknown && self.is_stated()
    }

    /// Whether it allows some topic that a checked pattern selects.
    pub fn overlaps(&self, pattern: &str) -> bool {
        self.0.as_ref().is_none_or(|text| text.split(' ').any(|it| topic::overlap(it, pattern)))
    }

    /// Whether that holds for any of these. A publisher with no scope may concern even a subscriber that has none yet.
    pub fn overlaps_any<'a>(&self, mut patterns: impl Iterator<Item = &'a str>) -> bool {
        !self.is_stated() || patterns.any(|it| self.overlaps(it))
    }

    /// Fails for a topic that is malformed, or that it does not allow.
    pub fn check(&self, topic: &str) -> Result<(), Error> {
        topic::check_topic(topic)?;
        let refusal = || Error::BadTopic { topic: topic.to_owned(), reason: "it is outside the publisher's `scope`" };
        self.overlaps(topic).then_some(()).ok_or_else(refusal)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_malformed_scope_from_the_network_allows_any_topic() {
        assert!(!Scope::from_wire(Some("a.> b")).overlaps("c"));
        for text in ["", "a  b", "a.>.b", "a\n", &"a".repeat(201)] {
            assert!(Scope::from_wire(Some(text)).overlaps("c"), "{text:?}");
        }
    }

    #[test]
    fn a_covering_scope_fits_and_allows_every_pattern() {
        for (areas, signals, allows_others) in [(2, 2, false), (3, 500, false), (500, 1, true)] {
            let each = |area| (0..signals).map(move |signal| format!("area{area}.signal.{signal}"));
            let patterns = Vec::from_iter((0..areas).flat_map(each));
            let scope = Scope::covering(patterns.iter().map(String::as_str));
            assert_eq!(Scope::from_wire(scope.to_wire()), scope);
            assert!(patterns.iter().all(|it| scope.overlaps(it)));
            assert_eq!(scope.overlaps("area1.train"), allows_others);
        }
    }

    #[test]
    fn a_scope_that_is_malformed_or_too_long_is_refused() {
        let scope = |patterns: &[&str]| Scope::new(&Vec::from_iter(patterns.iter().map(|&it| it.to_owned())));
        assert!(scope(&[&"a".repeat(100), &"b".repeat(99)]).is_ok());
        assert!(scope(&[&"a".repeat(100), &"b".repeat(100)]).is_err());
        assert!(scope(&["a b"]).is_err() && scope(&[""]).is_err());
    }
}
