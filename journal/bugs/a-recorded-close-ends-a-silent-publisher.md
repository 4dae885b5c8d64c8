# A young recording of a close ends a silent publisher

Status: fixed under a key

**Found by:** a check of the tests that were made to wait 62 s [when heartbeats were dated](../unseen-lives.md). On the fake clock.

**How it showed.** A publisher was cut off, and a recording of an earlier life of its name, 3 s old, was played to the desk. After a window its topic turned `Current`, though it was alive and unheard.

**Cause.** A life that closes without answering replaces a silent elder. Its birth was reckoned from its arrival, so a recording always seemed to be the younger.

**Fix.** Under a key it must also be dated no earlier than the elder's last heartbeat. If a wrong clock hides a true successor, the topic stays behind, which is safe.

**Left.** Dates are whole seconds, and hosts' clocks may differ, so a recording passes if it is dated ahead by its age. With no key there is no date, and anyone can forge a successor. Topics that outlive a forgotten epoch are released by the old rule.

**Test.** `under_a_key_a_young_recording_of_a_close_does_not_replace_a_silent_publisher`, in `scenarios/recordings.rs`.

**Attacked by someone else:** not yet
