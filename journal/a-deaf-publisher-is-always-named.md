# A publisher that receives nothing always brings its loss notice

**The problem.** Under a key, a publisher that received nothing, with a wall clock over a minute slow, on a host that the desk had not met, crashed with `Blackout` and no `Loss`.
`under_a_key_a_deaf_publisher_with_a_slow_clock_on_an_unknown_host_is_named` showed it. Such a publisher sends the same bytes at the same times as an old recording, so no rule is right for both.

| Option | The deaf publisher | An old recording of an unknown host |
|---|---|---|
| Trust wall clocks where all others agree ([before](recordings-and-slow-clocks.md)) | Messages lost with no `Loss` | `Blackout` |
| Trust only the host's boot clock (chosen) | `Loss` on `>` | One false `Loss` on `>` |

A silent loss is worse than a false notice. The first case needs only a firewall and a wrong clock, and the second needs someone who plays traffic onto the network.

**What went.** `presence/dates.rs`, the apparent age of each epoch, the worst skew of all publishers, and the `Blackout` that stood in for the notice.
A recording of a host from which some publisher has answered since it booted still brings nothing, since that clock cannot be set.
