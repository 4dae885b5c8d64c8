# The NATS bridge went deaf while desks stayed `Current`

Status: fixed

**Found by:** an outside test that followed other projects' bug reports.

**How it showed.** After one subject that was not UTF-8, no message crossed, and desks gave 0.

**Cause.** nats-py's reading task ends at such an error without telling its user, and `flush` then returns with no round trip.

**Fix.** The bridge calls `rtt`, whose answer must pass through that task. Topics go `Behind`, and after 10 s the bridge ends with a notice of loss.

**Test.** `test_a_subject_that_the_client_library_cannot_read_ends_the_bridge_with_a_loss`.

**Cost.** None.
