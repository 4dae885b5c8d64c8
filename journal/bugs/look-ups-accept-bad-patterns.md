# Look-ups accept malformed patterns, and `get` with a wildcard gives another topic's value

Status: fixed

**Found by:** a tester of the clients, on real processes.

**How it showed.** `entries("busy*")` was empty on a complete map, `busy.>.9` matched everything, and `get("busy.*", key)` gave some topic's value. `freshness` did likewise.

**Cause.** Only `watch` and `subscribe` checked their patterns.

**Fix.** C, Python and Java refuse them, as they do a bad topic. In Rust, where these calls cannot fail, a malformed pattern selects nothing, and a topic with a wildcard has no value.

**Test.** `a_look_up_with_a_misplaced_wildcard_finds_no_other_topics_value`, `test_a_look_up_refuses_a_bad_topic_or_pattern`, `aLookUpRefusesABadTopicOrPattern`, and two lines of `api.c`.

**Cost.** A program that gave `get` a wildcard must use `entries`.

**Attacked by someone else:** In one real run in Python, `get` and `entries` refused seven bad topics and patterns, and answered four good ones. C and Java were not tried.

In two more real runs, Python and Java found all 18 entries on unusual but valid topics (200 bytes, accents, emoji, punctuation), and refused none. `lineside get` still takes a wildcard with a key.
