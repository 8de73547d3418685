# Dense refusals kept a healthy tenant minutes behind

Status: fixed

Known as the cost of [waiting for a sender's queue](windows-collector-queue-behind-429.md). With a 429 every 10 s or less, that signal of
the tenant was up to 11 minutes behind, and healthy services were `inconclusive`.

**Cause.** Each refused batch could have been queued behind the previous one, and so inherited the age of the first.

**Fix.** A sender takes a batch from its queue when an earlier one leaves it, so the batch has waited for at most the age of that one's records.
While a tenant and signal have refusals, shard leaders report the oldest record that they store. A refused batch inherits no more age than the
records stored around its first refusal have, or than a batch that its sender can just have dropped. A batch whose records do not precede its
arrival has an unknown age.

On a cluster, a healthy service had `no_anomaly` beside a 429 every 3, 5 and 10 s, and a loss of throughput was named 65 s after its onset. Real
Collectors with a backlog of 230 s, with one consumer or ten, added no record to a complete window.

**Cost.** Heartbeats have a new field. If some sender of the tenant and signal delivers old records, or ones without a time, dense refusals still
count as its backlog. A backlogged sender whose clock is fast shortens the wait by its offset.

**Test.** `TestDenseRefusalsAreABacklogOnlyIfOldRecordsArrive`, `TestBatchBehindADroppedOneInheritsItsAge`,
`TestDeliveryReachesTheLeaderOnlyDuringRefusals`, `TestLeaderReportsTheAgeOfEachBatch`.
