//! A subscriber's patterns as a tree of tokens, so that matching a topic costs the same however many there are.

use std::str::Split;

use lineside_proto::topic;
use rustc_hash::FxHashMap;

/// A token's text, and the smallest table that it can be in.
const BYTES_PER_TOKEN: usize = 300;

#[derive(Default)]
pub(crate) struct Patterns {
    root: Node,
    tokens: usize,
}

#[derive(Default)]
struct Node {
    /// Whether a pattern ends here.
    is_end: bool,
    next: FxHashMap<Box<str>, Node>,
}

impl Patterns {
    /// A malformed pattern selects nothing.
    pub fn new(patterns: &[String]) -> Self {
        let (mut root, mut tokens) = (Node::default(), 0);
        for pattern in patterns.iter().filter(|it| topic::check_pattern(it).is_ok()) {
            let mut node = &mut root;
            for token in pattern.split('.') {
                tokens += usize::from(!node.next.contains_key(token));
                node = node.next.entry(token.into()).or_default();
            }
            node.is_end = true;
        }
        Self { root, tokens }
    }

    pub fn matches(&self, topic: &str) -> bool {
        self.root.matches(topic.split('.'))
    }

    pub fn memory_bytes(&self) -> usize {
        self.tokens * BYTES_PER_TOKEN
    }
}

impl Node {
    fn matches(&self, mut tokens: Split<'_, char>) -> bool {
        let Some(token) = tokens.next() else { return self.is_end };
        let goes_on = |by| self.next.get(by).is_some_and(|it| it.matches(tokens.clone()));
        self.next.contains_key(">") || goes_on(token) || goes_on("*")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_two_patterns_select_what_either_does_alone() {
        let names = |tokens: &[&str]| {
            let mut all = Vec::from_iter(tokens.iter().map(|&it| it.to_owned()));
            for shorter in 0..tokens.len() * (1 + tokens.len()) {
                all.extend(Vec::from_iter(tokens.iter().map(|it| format!("{}.{it}", all[shorter]))));
            }
            all
        };
        let (topics, patterns) = (names(&["a", "b"]), names(&["a", "b", "*", ">"]));
        for pair in patterns.iter().flat_map(|one| patterns.iter().map(|other| [one.clone(), other.clone()])) {
            let tree = Patterns::new(&pair);
            for name in &topics {
                assert_eq!(tree.matches(name), pair.iter().any(|it| topic::matches(it, name)), "{pair:?} and {name}");
            }
        }
    }
}
