# A desk never follows a publisher that takes over a second to answer

Status: partly fixed

**How it showed.** In the audit, a restarted desk took 14 s to follow a live publisher that was starved of its core, and lost what expired meanwhile. Simulated, with requests delayed by 1.1 s,
desks got no message and no notice, only `Behind` of `>`. With 0.9 s they got everything. That the real publisher's answers were so late is inferred: nothing counts them.

**Cause.** A Welcome that took over a second was not believed, and nothing is delivered before one is.

**Fix.** The first may take ten seconds. It proves that the epoch lived after the Hello, and times that rest on it only err old. Until a quick one comes, its topics may be called `Behind`.

**Test.** `a_publisher_that_takes_seconds_to_answer_is_followed_all_the_same`.

**Left.** A desk asks several things in turn before it fetches. If each answer takes 4 s, its first 6 s of messages expire, with a notice.
`nor_does_one_that_takes_four_cost_a_new_desk_its_first_messages` is expected to fail.
