# A request ends as `Unknown` at a server that had gone before it was sent

Status: fixed

**Found by:** two outside tests of the clients.

**How it showed.** A caller that was paused while a reply came sent its next request to a member that had died 3.7 s before. And 8 to 12 of 25 clean restarts of `serve` cost a request.

**Cause.** An answer was dated when it was read. An idle server left as it closed, while callers still took it for open.

**Fix.** Freshness goes by the time of arrival. Deadlines still go by the time of reading, which is certain. A closed server stays until no caller can take it for open.

**Test.** `an_answer_that_waited_through_a_pause_does_not_show_that_its_server_lives`, `a_closed_server_stays_for_as_long_as_a_caller_may_take_it_for_open`.

**Cost.** A server's close takes up to 300 ms after its last answer.
