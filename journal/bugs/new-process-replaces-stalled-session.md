# A short-lived process ended a stalled one

Status: fixed

**Found by** an independent model tester.

**Symptom.** All signals of a session without `X-Source-Id` stalled. A cron process of its service started on its host and closed after 20 s. The session
was retired, and its missing requests were a cause. A job on another host retired a stalled host likewise.

**Cause.** Any later instance was a successor for good, however soon it ended.

**Fix.** An instance that has ended succeeds an open one only if it ran for 5 minutes, or for half of that one's life, or if it has such a successor within
2 minutes itself. That [missed jobs without a closure](process-of-older-host-replaces-stalled-host.md).

**Cost.** If a process crashes and its replacement is shut down within 5 minutes, the crashed one is `silent` until it is retired.

**Open.** While the new process runs, the batches are exactly those of a restart: one session stops without a closure, and another begins. No rule can
wait for one and not the other, and [waiting for both](concurrent-sessions-supersede-each-other.md) leaves every restarted process `silent` for a day.
An `X-Source-Id` for each process states the difference.

**Test.** `TestShortLivedProcessSucceedsNoStalledOne`. `TestNewProcessOfItsHostSucceedsNoStalledSession` is an expected failure.

**Since 0.5.0.** No instance succeeds another any more. A stopped one is listed as unaccounted, with a bound on its traffic; see [bounds instead of successors](../coverage-bounds.md).
