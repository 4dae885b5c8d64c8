# A desk without multicast is not told of a publisher in another wire format

Status: open

**How it shows.** On real processes, with one publisher of format 6 and one of format 7. A desk that no multicast reaches, with both hosts in `peers`, prints the second one's state from `get 'signal.>'` and gives 0.
With multicast the same command gives 1 and names the first. A watch that names its publishers is right either way.

**Cause.** Another format is known by its heartbeats, and a publisher sends none to a desk whose knock it cannot read.

**It can be mended.** The publisher of format 7 hears the other, and could name it to its desks as it names others that they lack. That needs a field on the wire, and must reach a desk before its first watch is complete.
Publishers could also answer a knock of any format with the fixed start of a heartbeat, but that is too late for format 6. Neither was tried.

**Test,** expected to fail. `a_desk_without_multicast_is_told_of_a_publisher_in_another_format`, in `lineside-cli --test operators`.
