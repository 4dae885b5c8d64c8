# A server that is collected loses the replies that it owes

Status: fixed

**Found by:** an outside test of the clients, on real processes.

**How it showed.** In Python, `break` in `for request in publisher.serve(...)` froze all threads for a second, and five callers of five got `Unknown`. In Java the collector closed a server while a request was being worked on.

**Cause.** Collection was a close, which waits a second for replies and then refuses them. Python did that with the interpreter locked.

**Fix.** Both collectors call `Server::let_go`. It refuses new requests, and the server's thread stays until the others have been answered. To let each request keep its server alive was rejected, since the server would go on accepting requests that nobody can take.

**Test.** `test_a_request_can_be_answered_after_its_server_has_been_collected`, and `aRequestCanBeAnsweredAfterItsServerHasBeenCollected`.

**Cost.** None was seen.
