# A quiet publisher with very many topics closes cleanly, and desks get open notices

Status: fixed

**Found by:** a tester, on real processes.

**How it showed.** With 60,000 topics and an empty window, desks that had every message got `PublisherGone` for some streams before `Closed`.

**Cause.** It lingered for 500 ms, in which its heartbeats could not list every stream's end even once.

**Fix.** By default it lingers until it has had time to list them four times.

**Test.** `a_quiet_publisher_with_very_many_streams_stays_until_it_has_listed_their_ends`.

**Cost.** From some 10,000 streams on, such a close takes longer than 500 ms.

**Attacked by someone else:** real processes, with 60,000 topics declared 4 s before the close, and just before it. Both gave `Closed` and no open notice.
