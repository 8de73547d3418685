# Regular expressions of PromQL and LogQL exceeded the memory budget

Status: fixed

**Found by** a review of the code, and confirmed on three nodes of 1 GiB.

**Symptom.** 100 concurrent listings whose matcher had 250 KB took a node to 1,749 MiB, and some got 503 or no answer within a minute. 750 concurrent LogQL
queries with large matchers and `regexp` stages took one to 1,322 MiB.

**Cause.** Only the expressions of native filters were reserved, and a node compiled a task's expressions before it reserved them.

**Fix.** A scan states the memory of its selector's expressions. The coordinator reserves it, and so does each node before it compiles the task. The Prometheus
API also reserves it before it parses a request. It does not count toward the limit of one read, so it causes no 400 or 422. The same floods peak at 954 MiB.

**Cost.** More 429 under such floods: 146 of 150 listings instead of 47, and 1,231 of 1,500 LogQL queries instead of 483. Tasks of a 0.3.0 coordinator state no size.
The expressions of a LogQL template are compiled for one block at a time in a CPU slot, and are not reserved.

**Tests.** `TestRegularExpressionsAreReserved` of `internal/logql`, `TestScanReservesItsRegularExpressions` and `TestRegularExpressionsAreReservedBeforeParsing`,
each seen failing without the fix. That a node reserves before it compiles has no test of its own.
