> Superseded by [a-deaf-publisher-is-always-named.md](a-deaf-publisher-is-always-named.md): only the boot clock now proves a recording.

# An old recording brings no notice, and a slow clock seldom hides a crash

**The problem.** Under a key, a life that never answers is either a recording or a publisher that crashed first. Only its date can differ, and a clock can be wrong.
The first rule went by the date alone, and hid the crash of a publisher whose clock was two minutes slow. [The second](bugs/dates-of-lives-that-never-answered.md) gave every such life a notice, and so broke the promise that a recording over a minute old brings none.

**No rule can be right in every case.** A lone publisher that hears nobody, and whose clock is slow by some time, sends the same bytes at the same times as a recording of that age. The desk can only use what it knows of itself.

| The life is dated over a minute ago, and | The desk | Why |
|---|---|---|
| the desk was running at that date, and never followed it | gives the notice | The notice is true either way: the desk missed that life. This also covers a queue of any depth |
| all its heartbeats lay unread, as in a pause | gives the notice | It was never asked. A silent loss is worse than a false notice |
| no publisher has ever answered the desk | gives the notice | Nothing shows that its own clock is right |
| none of these | says `Behind` while it is heard, and no more | It was asked and answered nobody, which a recording always does and a publisher seldom |

**A clock that nobody sets decides where it can.** Heartbeats also date a birth from the host's boot. If a life of that host and boot has answered the desk, the age of any other's heartbeats is known exactly.
A recording then brings nothing even to a paused desk, and a crash has its notice whatever the wall clock says. The tests are `under_a_key_an_old_recording_of_a_known_host_brings_nothing_even_to_a_paused_desk` and `under_a_key_a_deaf_publisher_…_a_sounder_one`.

**The last row also brings `Blackout`.** That already means that a life may have been missed which no `Loss` can name. So no such crash passes in silence, and a recording still brings no loss notice. The price is one `Blackout` for each playing.

**What is left,** on a host from which nothing has answered since it booted. The deaf publisher with a slow clock gets `Blackout` and no `Loss`.
An old recording brings a `Loss` if it is played while a desk is paused, or before any publisher has answered it. The first two have expected failures. To mend any of these would break its twin.

**Options rejected.** The pace of the heartbeats gives away only a careless player. Publishers could state the latest clock that they have heard, but one that has heard another has also answered it, and that one tells of its end.
A paused desk could leave the notice to a publisher that lived meanwhile, but that one may not have heard the life, and a false notice is the lesser harm.
