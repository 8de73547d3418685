# A header that TLS ended got 400

Status: fixed

A lead of an independent model tester, confirmed by a test. A TLS proxy that sends `close_notify` within a header got net/http's 400,
after which a Collector drops its batch.

**Cause.** That response was discarded only after the socket's end, which TLS does not read after `close_notify`.

**Fix.** Before net/http's own response on HTTP/1 over TLS, the connection reads once more without waiting, and discards the response
if TLS reports the end.

**Test.** `TestHeaderThatTLSClosesGetsNoPermanentStatus`.
