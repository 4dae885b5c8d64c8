# Are the tests that changed with the merge and the queue as strict as before?

This review of 1a918fa1, c8527365, c80520ba, 7d6c1655 and 2597187d is by a reader who wrote none of them. It compares the tests' text. The earlier tests were not run against the new code.

**No assertion, limit or seed was loosened. Six tests changed their input and did not keep the earlier case.**

## 1a918fa1

| Test | Change | Verdict |
|---|---|---|
| `a_member_refuses_to_declare_a_name_that_it_has_retired` | Deleted with the refusal. Its replacement demands exact delivery after the same three waits | Sound. 6b633558 had no such refusal |
| `a_name_that_new_members_declare_again_may_begin_its_numbers_anew` | Adds a wait of 0 | Stricter |
| `a_member_that_began_just_after_a_retirement_neither_repeats_nor_drops_…` | Keeps one newcomer and two, and adds an old member beside a newcomer | Stricter, though the lone newcomer no longer has an idle one beside it |
| `a_desk_gets_exactly_what_the_source_did_while_one_member_at_a_time_fails` | Names are used again, where each was new | Harder, but the case of new names is gone |
| `one_member_retires_a_feeds_state_though_the_other_hangs_and_comes_back` | The same | The same |
| `a_desk_that_starts_before_all_members_have_retired_a_topic_does_not_show_it` | The same, and renamed | **Not as strict.** See below |
| `a_member_that_returns_with_two_retirements_brings_neither_topic_back` | The same, and renamed | Harder in one way, but it no longer checks that a name with no successor stays away |
| `a_refused_members_picture_gives_way_to_one_with_lower_numbers` | The stray member calls `alive` | As strict about the refusal. A stray that was never level is no longer covered |
| `a_topic_does_not_come_back_when_a_lagging_member_declares_it_…` | Other spellings of its names | As strict |
| `forged_names.rs`, `recordings.rs`, `fields.rs` | A new argument of `handle_event` | As strict |

The four tests that now use names again are back to the inputs of 6b633558, so nothing is weaker than in that release. Each should run with both new and reused names.

The deleted case of a late desk matters. On real processes, one member retired a topic, the other kept it and went on calling `alive`, and a watcher started a second later.
At 696d5182 it did not show the topic. At 14e5cad6 it showed it as live in a complete watch, while an earlier watcher had removed it. That was one run of each.
Such a member breaks its pledge to be level within 250 ms, so this is not listed as a bug. But the earlier test forbade showing such a topic, and its replacement does not.

## The queue

| Commit | Change | Verdict |
|---|---|---|
| c8527365 | Makes a method of the harness public, and adds tests | As strict |
| c80520ba, 7d6c1655 | Only add tests | As strict |
| 2597187d | `an_application_with_twice_the_feeds_speed_catches_up_on_very_many_quiet_topics` calls `refresh` each millisecond | The assertion is the same, and frequent surveys are what showed the bug. The case without them is gone |

## Since this review

The four tests run with both new and reused names.
