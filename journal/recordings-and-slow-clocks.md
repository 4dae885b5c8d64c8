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

**What is left.** A publisher that receives nothing, and whose clock is slow by more than both a minute and the desk's age, crashes with no notice at a desk that has known a sounder clock.
An old recording brings one if it is played while a desk is paused, which has an expected failure, or before any publisher has answered it. To mend any of these would break its twin.

**Options rejected.** The pace of the heartbeats gives away only a careless player. Publishers could state the latest clock that they have heard, but one that has heard another has also answered it, and that one tells of its end.
