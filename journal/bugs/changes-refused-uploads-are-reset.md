# Refused uploads were reset

Status: fixed

Found by an independent model tester. Of 200 uploads of 2 MB over a tenant's rate, 40 at a time, about 160 got a reset
instead of 429.

**Cause.** The error writer discards a refused body after the request's admission has ended. The connection limiter
counted those bytes as an unfinished header.

**Fix.** On HTTP/1, bytes that are read after a handler has started do not count. The connection itself still does.

**Test.** `TestBodyOfARefusedRequestIsNoUnfinishedHeader`.
