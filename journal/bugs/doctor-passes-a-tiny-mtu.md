# `doctor` finds nothing wrong on a path with an MTU under 1,280, nor with a publisher's smaller `max_datagram`

Status: fixed

**Found by:** a tester of the operator's tools, on real processes.

**How it showed.** In 9 runs of 9 it gave 0 at a desk that got none of 80 messages of 1,400 bytes. It also passed a publisher with a `max_datagram` of 600, which drops a desk's longer requests.

**Cause.** It concluded something only when the shorter filler came and the longer did not, and never looked at the longer one's length.

**Fix.** Eight welcomes with no filler between them fail the check `mtu`, and so does a full filler that is shorter than this host's setting. `doctor` waits for the verdict.

A desk now reports such a path too, so `top` and `doctor` name it from anywhere. It takes sixteen rounds of probes with no filler, while hellos are answered and nothing else of a filler's length comes.
That tells it from a desk whose probes a busy publisher passes over, or that gets no unicast. It takes some 4 s from the first long message that is missed.

**Test.** `a_path_that_not_even_halves_of_packets_fit` and `a_publisher_with_a_smaller_max_datagram`. The tester's case then failed the check in 9 runs of 9.
For the report: `a_desk_whose_mtu_is_below_the_base_says_so`, `a_desk_whose_probes_go_unanswered_for_another_reason_does_not`, and on real sockets `doctor_on_another_host_names_a_desk_that_only_short_packets_reach`.

**Cost.** A bit in the report, and a probe each second from such a desk.

**Attacked by someone else:** only for false alarms: 18 runs on a sound path at up to 20% loss, on real processes, gave none. Not the report.

**Attacked by someone else:** The report, only for false alarms: none in three real runs with 16 to 20 desks behind an MTU of 1,280, two of them on a strained bus.
