# The audit called a starved run kept

Status: fixed

**How it showed.** The scene `state` was "kept" with 65% of its time excused by starvation, and narrow cases with 47%.

**Cause.** The rule against that read figures that only the narrow cases fill in, and let a run pass if those were within their limits.

**Fix.** Any run with over a fifth of its time excused is `NOT PROVEN`. Every pair of desk and feed is weighed, so that a scene in which all have faults is measured too.

**Test.** `a_starved_run_proves_nothing_in_any_scene`.
