# Idle connections made a node reset uploads

Status: fixed

Found by an independent model tester. With more keep-alive connections than the limiter holds, 25 of 40 uploads over
HTTPS were closed without a response.

**Cause.** TLS and HTTP/2 read a body ahead of its handler, which the limiter counts as a large unfinished header. It
closed all of those before any idle connection. The oldest idle connection also evicted itself by starting a request.

**Fix.** Large unfinished requests are closed first only while they hold over half of the limit. The first bytes of a
request make a connection the newest.

**Test.** `TestIdleConnectionsAreClosedBeforeAnUpload`.
