# Forged heartbeats aim the desks' search for publishers at a bystander

Status: fixed

**How it showed.** A desk knocks at a host that heartbeats name and that it does not hear. Three forged heartbeats drew 15 s of knocks from each desk (fake clock). And the name could be a group's, whose every member would get them.

**Cause.** A name is meant to buy four knocks, but they were granted afresh at every review for as long as the name was remembered. It was taken for a host's address unchecked.

**Fix.** Knocks are granted only when a name comes, and not to a group.

**Test.** `a_few_heartbeats_that_name_a_bystander_draw_only_a_few_knocks` in `scenarios/forged_sources.rs`, and `a_group_that_is_named_gets_none` in `peers.rs`.

**Left.** With no key, such heartbeats still put `>` behind for 15 s.

**Attacked by someone else:** With the fewer knocks, a publisher that is shut out was still found at the first, sixth and thirteenth port, among up to 12 other hosts, and nothing was lost. No new forgery was tried.
