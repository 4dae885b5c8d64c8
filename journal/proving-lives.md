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
