# Service lists of heartbeats exhausted all replicas

Status: fixed

Found by an independent model tester. Heartbeats that named 4,000 services took three nodes past their budget, also on
replay.

**Cause.** Every replica kept each list until the flush, and counted 400 bytes for it. Only rows made a flush due.

**Fix.** A replica drops a list that cannot change the table: that of a batch without records, or a repetition of its
stream's last. That also applies to a replay. Other lists and the stream key are counted, against their tenant, and
headers make a flush due and are part of its reservation.

**Test.** `TestServiceListsAreKeptOnceAndCounted`, `TestHeadersAloneMakeAFlushDue`.
