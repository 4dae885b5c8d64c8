# A desk without multicast is not told of a publisher in another wire format

Status: fixed, but for format 6 where no publisher hears it

**How it showed.** On real processes, with one publisher of format 6 and one of format 7. A desk that no multicast reaches, with both hosts in `peers`, prints the second one's state from `get 'signal.>'` and gives 0.
With multicast the same command gives 1 and names the first. A watch that names its publishers is right either way.

**Cause.** Another format is known by its heartbeats, and a publisher sends none to a desk whose knock it cannot read.

**Fix.** A publisher names one of another format that it hears, as the `foreigner` of its heartbeats and greetings. It also answers a knock of any format, so that a later format needs no go-between.

**Wrong guess.** That heartbeats would do. With 30% loss, the first simulated desk had a complete watch before it had a heartbeat. A greeting must be no longer than a knock, so if both names are near 64 bytes it gives the epoch for the name.

**Not chosen.** Naming each in turn: one is enough to keep a watch incomplete, and a round of 40 outlasts a short window. So a desk may be told of only one at a time, and of one on a host that is not among its `peers`.

**Tests.** `a_desk_without_multicast_is_told_of_a_publisher_in_another_format`, in `lineside-cli --test operators`, and `other_formats` in `lineside-state --test scenes`.
With real processes of formats 6 and 7 on one host, `get` on another gave no state and named the old one 30 times of 30.

**Left.** Format 6 answers no knock of ours, so where no publisher of the desk hears its multicast, nothing can show it. If it is the only publisher, `get` gives 1 and says that none is heard.
