# Attribute keys that contain IDs exhausted each leader

Status: fixed

**Found by** an independent model tester.

**Symptom.** One host sent 3.2 million distinct keys. Each successive leader reached 2.7 GB of a 2 GiB budget, also after restarts.

**Cause.** A column takes about 1 KiB, and the memtable counted 35 bytes. A new leader built its whole log into one segment, which only the last
flush could free.

**Fix.** Builders, queued batches, blocks, flushes and merges count 1 KiB for a column. A segment ends at the size of one part. A flush builds only
its next part, the periodic build stops at the limit of the memtables, and a read at twice that, so a log that 0.3.0 acknowledged is flushed piece by
piece. That also keeps the inherited log of a new leader within 32-bit offsets. Builders with over 4,096 columns are not reused. Sorting a very
sparse column no longer takes time in proportion to all rows.

Splitting segments at first let a read miss the entries that a concurrent build had just moved to a new one. The search for queued entries now holds
one lock (`TestConcurrentReadsSeeAllRowsWhileSegmentsAreSplit`).

A block that 0.3.0 had flushed with 900,000 columns took minutes to decode, because each column searched all selected rows. It now searches the
shorter list, and a merge takes such a block in pieces.

A first version counted every key of a queued batch as new. A sender that repeats 16,000 keys then got 429 for a fifth of its batches, so the
estimate now follows the last built batch of the tenant.

**Cost.** Such a sender gets 429 much earlier. While the columns of an unflushed log exceed twice the limit, reads of its end get 503.

**Tests.** `TestBacklogCountsTheMemoryOfColumns`, `TestBacklogCountsRepeatedKeysOnce`, `TestNewLeaderFlushesALogThatExceedsItsMemtables`,
`TestBlockSizeCountsWhatRowsShare`, `TestRewriteLimitsTheIndexesOfItsInputs`.
