> Superseded by [the merge by position](merge-by-position.md). The merge described here has been deleted.

# Placing a member's topic by proof

The random worlds of `scenes/members/trains` broke a rule in 33 of 800 with overlapping faults, and in 17 of 400 with one fault at a time. All figures here are simulated, and each is one run.

Most of the wrong answers had one cause. A topic was joined to a life on a guess, and its member's later topics were then counted from that guess. Three flags and two ways of disowning a retirement tried to undo the harm.

| Option | Verdict |
|---|---|
| The source numbers the lives | Exact, but a new argument in four languages, and released programs do not give it |
| The catalog carries the time of each declaration | Weighed, and not built. A topic's first message and its retirement already bound it, and no traced failure lacked that time |
| A topic joins only on proof, and otherwise takes over or is dropped with a notice | Chosen |

`Dates` has the one inequality: a life that was still running once the one before another had ended is that other, or a later one. If it holds both ways they are the same. If it holds one way, and no topic of the life goes on, the newcomer takes over the numbers and all the others must prove themselves again.

| Step | Overlapping faults | One at a time |
|---|---|---|
| Before | 33 of 800 | 17 of 400 |
| Proofs alone | 22 of 1,200 | 30 of 408 |
| With the short cuts below, and the other fixes of [the bug](bugs/members-guessed-lives.md) | 10 of 1,200 | 7 of 408 |

## Wrong guesses

- **Proof alone is too slow.** It takes 250 ms, which is `behind_after`. Two short cuts remain, in `keeps_step`. One needs the name to be used again within the members' skew to go wrong. The other holds only in a feed that is not known to retire topics.
- **A topic that goes beyond a life's last number is not a later life.** The life may have lost its tail.
- **Pledged time is not proof.** A member with a long pledge wakes and retires old topics while it still seems level.
- **A level member that lacks a topic does not show that it is new.** It may have ended.

## What a desk cannot know

- A desk starts after member a has died. Member b closes, and a restarts from an earlier place in the source. The desk sees just what it would if the feed had closed and been run again with the same messages, which must come.
- A desk starts while a is cut off, and b then hangs. Nothing that reaches the desk says that a exists and has a new topic.

### The argument, checked

By a reader who did not write it. Both cases are true of the wire as it then was, and neither was a proof: the desk could not know, but **b could**, since publishers greet each other.
A member's pledge now names a fellow that it [misses](bugs/members-that-a-desk-never-heard.md), and both stories pass as they are told above.

What is left is b having begun after a went, as the desk did. Then:

| Case | Verdict |
|---|---|
| The replay after a close | Undecidable from the feed's own members. It comes after `Closed` and `NewEpoch`, which is the safe answer: to drop it would lose a true second run unsaid |
| What a publishes behind its cut | It is a publisher that nobody in the feed has heard. Every topic that the desk knows is `Behind` while b hangs |

A third publisher that saw a go could still tell of it, so even these are not impossible on every bus. That was weighed and not built: one killed spare would then make each later close of its feed inexact at every new desk, for as long as any witness lives.
To put `>` behind whenever a feed has no level member was tried, and taken out. It greys every other publisher's topics for as long as one source is away.

The first search is unchanged, and expected to fail. Those beside it set `asks_only_the_possible`, which differs in six things:

| The first search assumes | Why that is too much |
|---|---|
| A desk knows of every member that has died, and is owed what is published before it can hear any | The two cases above |
| No cut lasts over 12 s, so a notice for `>` stands no longer | Its own worlds have cuts of 15 s and more |
| Each member is level 4 s after the faults end | One that was paused for 36 s is not, and the other was then killed |
| Numbers begin again only after `Retired` | None is owed for a train that ended between two subscriptions, though its last message may be read in the second |
| No exact notice names a number that was ever delivered | After a close, the next run may lose a number that the last had too |
| The first `NewEpoch` after a close is the next run's | At a desk that was cut off it can be the closed run's own |

By those rules, 6 of about 3,200 fresh worlds without state still fail (simulated): seeds 100703, 100773, 101668, 102157, 102753 and 103015, at about f0c30cd5. They were not traced. Five skip a message unsaid, and one retires a running train.
