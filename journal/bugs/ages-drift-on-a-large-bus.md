# On a large bus, ages drift to 12 ms too old

Status: partly fixed

**Found by:** an outside test of the control plane, on real processes.

**How it showed.** Among 13 publishers and 120 desks, ages grew too old by 0.5 ms a second. Desks with a `max_age` of 10 to 15 ms lost up to 74% of messages that were about 1 ms old.

**Cause.** An age allows for drift of 1 in 2,000 since the publisher's last answer, and a calm desk pauses for up to 30 s between reports.

**Fix.** A desk ends that pause after 5 to 10 s if the publisher has lately had wanted messages, and sooner if drift would pass a tenth of its shortest `max_age`.

To keep within 1 ms would take a hello every 2 s for each pair, or 20,000 a second among 40 publishers and 1,000 desks, which was not tried. A better design is to keep up quotes after the opening, so that one fresh answer times every publisher.

**Test.** `ages_do_not_drift_far_between_a_calm_desks_reports`. `ages_are_within_a_millisecond_on_a_large_bus` is expected to fail.

**Cost.** By arithmetic, a busy publisher of 1,000 desks gets about 130 hellos a second in place of 50. That has not been measured at full size.
