//! Who may publish what: patterns, each with the names and addresses of its publishers.

use std::net::{Ipv4Addr, SocketAddrV4};
use std::sync::Arc;

use compact_str::CompactString;
use ipnet::Ipv4Net;
use rustc_hash::FxHashMap;

use crate::{Error, member, topic};

/// The publishers that one rule lets in. A part that is absent lets in any, and one that is empty lets in none.
#[derive(Debug, Clone, Default)]
pub struct Grant {
    /// A feed's name stands for all its members.
    pub names: Option<Vec<String>>,
    /// Where they must be.
    pub addresses: Option<Vec<Ipv4Net>>,
}

impl Grant {
    fn admits(&self, publisher: &str, host: Ipv4Addr) -> bool {
        let is_named = |name: &String| name == publisher || Some(name.as_str()) == member::feed_of(publisher);
        self.names.as_ref().is_none_or(|names| names.iter().any(is_named)) && self.covers(host)
    }

    /// Whether it has the name of this publisher, of its feed, or of another member of that.
    fn names_author_of(&self, publisher: &str) -> bool {
        let feed = member::feed_of(publisher);
        let is_of_feed = |name: &str| feed.is_some() && (Some(name) == feed || member::feed_of(name) == feed);
        self.names.iter().flatten().any(|name| name == publisher || is_of_feed(name))
    }

    fn covers(&self, host: Ipv4Addr) -> bool {
        self.addresses.as_ref().is_none_or(|nets| nets.iter().any(|net| net.contains(&host)))
    }
}

/// A list of rules, in no order.
///
/// Of the patterns that match a topic, only the most specific counts: from the left, a word comes before `*`, and `*`
/// before `>`. Any rule with that pattern can let a publisher in. Anyone may publish a topic that no pattern matches.
#[derive(Debug, Default)]
pub struct Rights {
    root: Node,
    grants: Vec<Grant>,
    /// Of each grant.
    patterns: Vec<CompactString>,
    /// The most tokens that any of them has.
    depth: usize,
    has_addresses: bool,
    /// The grants that have each name.
    by_name: FxHashMap<CompactString, Vec<usize>>,
}

/// The patterns that begin with the same tokens.
#[derive(Debug, Default)]
struct Node {
    /// Of the pattern that ends here.
    grants: Vec<usize>,
    next: FxHashMap<CompactString, Node>,
}

impl Rights {
    /// Adds a rule.
    pub fn add(&mut self, pattern: &str, grant: Grant) -> Result<(), Error> {
        topic::check_pattern(pattern)?;
        for name in grant.names.iter().flatten() {
            topic::check_name(name)?;
            if topic::has_wildcard(name) {
                let reason = "names have no wildcards; leave `names` out to let in any";
                return Err(Error::BadName { name: name.clone(), reason });
            }
        }
        let index = self.grants.len();
        grant.names.iter().flatten().for_each(|name| self.by_name.entry(name.into()).or_default().push(index));
        let node = pattern.split('.').fold(&mut self.root, |node, token| node.next.entry(token.into()).or_default());
        node.grants.push(index);
        self.has_addresses |= grant.addresses.is_some();
        self.grants.push(grant);
        self.patterns.push(pattern.into());
        self.depth = self.depth.max(pattern.split('.').count());
        Ok(())
    }

    /// Whether any rule goes by address.
    pub(crate) fn has_addresses(&self) -> bool {
        self.has_addresses
    }

    /// Whether a publisher of this name, on this host, may publish the topic.
    pub fn permit(&self, publisher: &str, host: Ipv4Addr, topic: &str) -> bool {
        let grants = self.root.most_specific(topic.split('.'));
        grants.is_none_or(|grants| grants.iter().any(|&index| self.grants[index].admits(publisher, host)))
    }

    /// Whether it may publish any topic that a pattern selects.
    pub(crate) fn permit_any(&self, publisher: &str, host: Ipv4Addr, wanted: &str) -> bool {
        let admitting = self.patterns.iter().zip(&self.grants).filter(|(_, grant)| grant.admits(publisher, host));
        let longest = self.depth.max(wanted.split('.').count()) + 1;
        admitting.map(|it| it.0.as_str()).chain([">"]).any(|pattern| {
            let mut topics = (1..=longest).map(|tokens| plainest_topic([pattern, wanted], tokens));
            topics.any(|topic| topic::matches(wanted, &topic) && self.permit(publisher, host, &topic))
        })
    }

    /// What a publisher may publish of the topics that these patterns select.
    pub(crate) fn entitlement(&self, publisher: &str, hosts: [Ipv4Addr; 2], wanted: &[&str]) -> Entitlement {
        let has_any = wanted.iter().any(|it| hosts.iter().any(|&host| self.permit_any(publisher, host, it)));
        let mut entitlement = Entitlement { has_any, ..Entitlement::default() };
        for (pattern, grant) in self.patterns.iter().zip(&self.grants) {
            let topic = plainest_topic([pattern, pattern], pattern.split('.').count());
            let is_wanted = wanted.iter().any(|it| topic::overlap(it, pattern));
            let is_permitted = hosts.iter().any(|&host| self.permit(publisher, host, &topic));
            let is_selective = grant.names.is_some() || grant.addresses.is_some();
            entitlement.is_listed |= is_wanted && is_selective && hosts.iter().any(|&it| grant.admits(publisher, it));
            entitlement.lacks_a_right_of_its_name |= is_wanted && !is_permitted && grant.names_author_of(publisher);
            entitlement.rules.push(is_wanted && is_permitted);
        }
        entitlement
    }

    /// Whether rules have this name, and each of them puts it on other hosts.
    pub fn disown(&self, publisher: &str, host: Ipv4Addr) -> bool {
        let names = [publisher].into_iter().chain(member::feed_of(publisher));
        let mut grants = names.filter_map(|name| self.by_name.get(name)).flatten().peekable();
        grants.peek().is_some() && grants.all(|&index| !self.grants[index].covers(host))
    }
}

/// Of the topics of so many tokens that both patterns select, if there are any, the one that fewest other patterns do. It has
/// a space, which no pattern can hold, wherever both have a wildcard.
fn plainest_topic(patterns: [&str; 2], tokens: usize) -> String {
    let word = |place| patterns.iter().find_map(|it| it.split('.').nth(place).filter(|it| !topic::has_wildcard(it)));
    Vec::from_iter((0..tokens).map(|place| word(place).unwrap_or(" "))).join(".")
}

/// What the list lets one epoch publish, of the topics that a desk wants.
#[derive(Debug, Default)]
pub(crate) struct Entitlement {
    /// Whether there is any such topic.
    pub has_any: bool,
    /// Whether a rule lets it in by its name or its address.
    pub is_listed: bool,
    /// Whether it is kept from topics that a rule gives to its name, or its feed.
    pub lacks_a_right_of_its_name: bool,
    /// For each rule, whether it may publish the topics of that rule's pattern.
    rules: Vec<bool>,
}

impl Entitlement {
    /// Whether it has every right that another epoch has.
    pub fn includes(&self, other: &Self) -> bool {
        self.rules.iter().zip(&other.rules).all(|(&own, &theirs)| own || !theirs)
    }
}

/// The list, as it applies to one epoch.
#[derive(Debug, Clone)]
pub(crate) struct Pass {
    pub rights: Arc<Rights>,
    pub publisher: CompactString,
    /// Where it is heard from, on each of two LANs or twice on one.
    pub hosts: [Ipv4Addr; 2],
    /// The address by which it was known when it was first judged.
    pub met_as: SocketAddrV4,
}

impl Pass {
    pub fn permits(&self, topic: &str) -> bool {
        self.hosts.iter().any(|&host| self.rights.permit(&self.publisher, host, topic))
    }

    /// For a member: whether it lacks a right that `is_wanted`, and that its feed has by name or one of these `fellows` has.
    pub fn falls_short_of_feed(&self, fellows: &[&Self], is_wanted: impl Fn(&str) -> bool) -> bool {
        self.rights.patterns.iter().zip(&self.rights.grants).any(|(pattern, grant)| {
            let topic = plainest_topic([pattern, pattern], pattern.split('.').count());
            let is_feeds = grant.names_author_of(&self.publisher) || fellows.iter().any(|it| it.permits(&topic));
            is_feeds && !self.permits(&topic) && is_wanted(pattern)
        })
    }
}

impl Node {
    fn most_specific(&self, mut tokens: std::str::Split<'_, char>) -> Option<&[usize]> {
        let Some(token) = tokens.next() else { return Some(&self.grants[..]).filter(|it| !it.is_empty()) };
        let exact = [token, "*"].into_iter().find_map(|it| self.next.get(it)?.most_specific(tokens.clone()));
        exact.or_else(|| Some(&self.next.get(">")?.grants))
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    const HOST: Ipv4Addr = Ipv4Addr::new(192, 0, 2, 1);

    fn only(name: &str) -> Grant {
        Grant { names: Some(vec![name.into()]), addresses: None }
    }

    #[test]
    fn a_rule_needs_both_its_name_and_its_address() {
        let mut rights = Rights::default();
        for (name, net) in [("north", "192.0.2.0/30"), ("south", "192.0.2.4/30")] {
            rights.add("a.>", Grant { addresses: Some(vec![net.parse().unwrap()]), ..only(name) }).unwrap();
        }
        assert!(rights.permit("north", HOST, "a.b") && rights.permit("north/spare", HOST, "a.b"));
        assert!(!rights.permit("south", HOST, "a.b") && !rights.permit("northern", HOST, "a.b"));
        assert!(rights.disown("south", HOST) && !rights.disown("north", HOST) && !rights.disown("west", HOST));
    }

    #[test]
    fn a_pattern_is_open_to_a_publisher_exactly_if_one_of_its_topics_is() {
        let patterns = ["a", "*", ">", "a.b", "a.*", "a.>", "*.b", "*.*", "*.>", "a.*.>"];
        let longer = |all: &Vec<String>| {
            Some(all.iter().flat_map(|it| ["a", "b", "c"].map(|end| format!("{it}.{end}"))).collect())
        };
        let shortest = Vec::from(["a", "b", "c"].map(String::from));
        let topics = Vec::from_iter(std::iter::successors(Some(shortest), longer).take(4).flatten());
        for choice in 0..1000 {
            let mut rights = Rights::default();
            for (digit, name) in [(1, "ours"), (10, "theirs"), (100, "theirs")] {
                rights.add(patterns[choice / digit % 10], only(name)).unwrap();
            }
            for wanted in patterns {
                let is_open = topics.iter().any(|it| topic::matches(wanted, it) && rights.permit("ours", HOST, it));
                assert_eq!(rights.permit_any("ours", HOST, wanted), is_open, "{wanted} in {:?}", rights.patterns);
            }
        }
    }

    proptest! {
        #[test]
        fn the_most_specific_matching_pattern_decides(
            patterns in prop::collection::vec("([ab*]\\.){0,3}[ab*>]", 0..12),
            topic in "([abc]\\.){0,3}[abc]",
        ) {
            let mut rights = Rights::default();
            patterns.iter().enumerate().for_each(|(n, it)| rights.add(it, only(&n.to_string())).unwrap());
            let rank = |it: &&String| Vec::from_iter(it.split('.').map(|token| "*>".find(token)));
            let best = patterns.iter().filter(|it| topic::matches(it, &topic)).min_by_key(rank);
            for (n, pattern) in patterns.iter().enumerate() {
                prop_assert_eq!(rights.permit(&n.to_string(), HOST, &topic), best.is_none_or(|it| it == pattern));
            }
        }
    }
}
