# A feed that is delayed little by little was said to fall behind with no notice

Status: fixed

**How it showed.** `docs/security.md` said so, while `docs/promises.md` promised `Behind`.

**Cause.** The text was older than messages' stamps. An age is reckoned from when the desk's own question left, so delay can only add to it.

**Fix.** Only the text was wrong.

**Test.** `a_feed_that_is_delayed_little_by_little_is_told_behind`, in `scenarios/freshness.rs`, which passed from the first.
