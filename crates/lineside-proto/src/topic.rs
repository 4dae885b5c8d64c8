//! Names: dotted topics, patterns with the wildcards of NATS, and the names of publishers and buses.

use crate::Error;

/// The longest topic or stream name. Two of them fit in the smallest datagram.
pub const MAX_TOPIC_BYTES: usize = 200;

/// The longest name of a publisher or a bus.
pub const MAX_NAME_BYTES: usize = 64;

/// Checks a topic to publish on: dotted tokens, without wildcards.
pub fn check_topic(topic: &str) -> Result<(), Error> {
    check_pattern(topic)?;
    if has_wildcard(topic) {
        return Err(Error::BadTopic { topic: topic.to_owned(), reason: "wildcards are for subscribing only" });
    }
    Ok(())
}

/// Checks a pattern to subscribe to. `*` stands for one token, and a final `>` for one or more.
pub fn check_pattern(pattern: &str) -> Result<(), Error> {
    let reason = if pattern.len() > MAX_TOPIC_BYTES {
        "it is longer than 200 bytes"
    } else if pattern.split('.').any(str::is_empty) {
        "it needs text between, before and after its dots"
    } else if pattern.contains(is_unprintable) {
        "it contains a space or a control character"
    } else if pattern.split('.').any(|token| token.len() > 1 && has_wildcard(token)) {
        "a wildcard must be a whole token"
    } else if pattern.contains(">.") {
        "`>` must come last"
    } else {
        return Ok(());
    };
    Err(Error::BadTopic { topic: pattern.to_owned(), reason })
}

/// Checks the name of a publisher or a bus.
pub fn check_name(name: &str) -> Result<(), Error> {
    let reason = if name.is_empty() || name.len() > MAX_NAME_BYTES {
        "it must have from 1 to 64 bytes"
    } else if name.contains(is_unprintable) {
        "it contains a space or a control character"
    } else {
        return Ok(());
    };
    Err(Error::BadName { name: name.to_owned(), reason })
}

/// Whether a pattern selects a topic. A malformed one selects none.
pub fn matches(pattern: &str, topic: &str) -> bool {
    let mut tokens = topic.split('.');
    let mut wanted_tokens = pattern.split('.');
    while let Some(wanted) = wanted_tokens.next() {
        match tokens.next() {
            Some(_) if wanted == ">" => return wanted_tokens.next().is_none(),
            Some(token) if wanted == "*" || wanted == token => {}
            _ => return false,
        }
    }
    tokens.next().is_none()
}

/// Whether some topic matches both of two checked patterns.
pub fn overlap(one: &str, other: &str) -> bool {
    let (mut one, mut other) = (one.split('.'), other.split('.'));
    loop {
        match (one.next(), other.next()) {
            (None, None) | (Some(">"), Some(_)) | (Some(_), Some(">")) => return true,
            (Some(a), Some(b)) if a == b || a == "*" || b == "*" => {}
            _ => return false,
        }
    }
}

/// Whether a checked pattern can select more than one topic.
pub fn has_wildcard(pattern: &str) -> bool {
    pattern.contains(['*', '>'])
}

/// What comes before a pattern's first wildcard, and so begins every topic that it selects.
pub(crate) fn stem(pattern: &str) -> &str {
    pattern.split(['*', '>']).next().unwrap_or(pattern)
}

/// The stem of every pattern with a wildcard that could select this topic.
pub(crate) fn stems_of(topic: &str) -> impl Iterator<Item = &str> {
    [""].into_iter().chain(topic.match_indices('.').map(|(dot, _)| &topic[..=dot]))
}

fn is_unprintable(c: char) -> bool {
    c.is_whitespace() || c.is_control()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn star_takes_one_token_and_arrow_takes_the_rest() {
        assert!(matches("signal.*.017", "signal.north.017"));
        assert!(!matches("signal.*.017", "signal.north.018"));
        assert!(!matches("signal.*", "signal.north.017"));
        assert!(matches("signal.>", "signal.north.017"));
        assert!(!matches("signal.>", "signal"));
        assert!(!matches("signal.north", "signal.northwest"));
    }

    #[test]
    fn two_patterns_overlap_exactly_if_a_topic_matches_both() {
        let names = |tokens: &'static [&str], most| {
            let longer = |all: &Vec<String>| {
                Some(all.iter().flat_map(|it| tokens.iter().map(move |end| format!("{it}.{end}"))).collect())
            };
            let shortest = Vec::from_iter(tokens.iter().map(|&it| it.to_owned()));
            Vec::from_iter(std::iter::successors(Some(shortest), longer).take(most).flatten())
        };
        let (topics, mut patterns) = (names(&["a", "b"], 4), names(&["a", "b", "*", ">"], 3));
        patterns.retain(|it| check_pattern(it).is_ok());
        for (one, other) in patterns.iter().flat_map(|one| patterns.iter().map(move |other| (one, other))) {
            let share_a_topic = topics.iter().any(|it| matches(one, it) && matches(other, it));
            assert_eq!(overlap(one, other), share_a_topic, "{one} and {other}");
        }
    }

    #[test]
    fn malformed_names_are_refused() {
        for pattern in ["", "a..b", ".a", "a.", "a b", "a.>.b", "a*", "a.\0", &"x".repeat(201)] {
            assert!(check_pattern(pattern).is_err(), "{pattern:?}");
        }
        assert!(check_pattern("a.*.>").is_ok());
        assert!(check_topic("a.*").is_err());
    }
}
