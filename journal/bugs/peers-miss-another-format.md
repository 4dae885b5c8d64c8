# A desk without multicast is not told of a publisher in another wire format

Status: fixed

**How it showed.** On real processes, with one publisher of format 6 and one of format 7. A desk that no multicast reaches, with both hosts in `peers`, prints the second one's state from `get 'signal.>'` and gives 0.
With multicast the same command gives 1 and names the first. A watch that names its publishers is right either way.

**Cause.** Another format is known by its heartbeats, and a publisher sends none to a desk whose knock it cannot read.

**Fix.** A publisher names one of another format that it hears, as the `foreigner` of its heartbeats and greetings. It also answers a knock of any format, so that a later format needs no go-between.

**Wrong guess.** That heartbeats would do. With 30% loss, the first simulated desk had a complete watch before it had a heartbeat. A greeting must be no longer than a knock, so if both names are near 64 bytes it gives the epoch for the name.

**Not chosen.** Naming each in turn: one is enough to keep a watch incomplete, and a round of 40 outlasts a short window. So a desk may be told of only one at a time, and of one on a host that is not among its `peers`.

**Tests.** `a_desk_without_multicast_is_told_of_a_publisher_in_another_format`, in `lineside-cli --test operators`, and `other_formats` in `lineside-state --test scenes`.
With real processes of formats 6 and 7 on one host, `get` on another gave no state and named the old one 30 times of 30.

**Left at first.** Format 6 answered no knock of ours, so where no publisher of the desk heard its multicast, the desk was not told.

**Attacked by someone else:** What is left is not impossible. A knock has the same layout in both formats. A real publisher of format 6, with no key, ignored one whose second byte was 7, and greeted the same one with 6 there.
That greeting begins as `Introduction` expects, and our publishers answer a knock of any format. So every knock could carry a 6 for good, with no branch for that format.

**Then.** Every knock carries a 6, and a port that answers in another format is knocked at ten times a second. `a_desk_without_multicast_is_told_of_a_format_6_publisher_that_nobody_hears` shows it.
A real publisher of f6e956b, on a multicast port that nobody else used, was named by `get` in both runs with a key and both without.
