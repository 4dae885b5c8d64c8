# A replay orders the changes of a shared key by their ages

**The problem.** Where two publishers differ on a key, a desk decides what is live by when each changed it. A snapshot carries those ages, but a recording dropped them, so `replay --onto` played changes in the order of their lines.
A standby's older value then became live when its primary crashed. `puts_from_before_the_recording_keep_their_order` showed it. The same happened to a backlog that the recorder fetched after a cut, which nobody had listed.

With `--from`, a crash among the skipped lines also lost its `Behind` on `>`, since desks got that only from seeing the crash. The judge of random histories had an allowance for exactly this.

**What is recorded.** A put or delete has `age_us` if it came in a snapshot, or at least 3 ms late. Older readers ignore the field, so the format keeps its name.
Remembered deletes of keys that the recorder never had are not recorded: a desk ignores them too.

| How to bring the order about | Verdict |
|---|---|
| Back-date the replay's puts, so that its snapshots carry the recorded ages | Not built. It needs a new call through the publisher's intake, and does nothing for changes that are played live after a cut |
| Stall the survivor for as long as such a key is in doubt | Kept only where the later publisher has already ended. Elsewhere it would grey all of a healthy publisher for the rest of a replay |
| Play the later change a second time (chosen) | Stays within the command. Desks see one more put of a value that they already have |

In a recording with no ages, the publisher that ends first counts as the later, so the survivor's value stays disputed. A pause that ends is not covered: the other's value may be live during it.

**What random histories found** (simulated, two or three publishers, a recorder that starts late and is cut off in a quarter of them):

| Version | Histories that differ from the recorder |
|---|---|
| Repeat the later change | 13 of 400, of which 10 had a live value that the recorder lacked |
| And put before repeating a delete, which desks ignore for an absent key | 18 of 1,000, of which 7 |
| And remember an agreed delete for a minute, since an older put may be recorded after it | None of 1,500 with such a value |

The last row allows one thing. After a cut, a delete has no age if the recorder no longer needed one, and the replay may then dispute a value that was live.
Forgetting agreed deletes had also let a fast replay overtake one with the next put.
