# A flush committed a part that no node could open

Status: fixed

**Found by** an independent model tester.

**Symptom.** After a stall of flushes, one part held 62,000 distinct origins of 35 KB. It committed, the log was released, and every read of
any tenant in it got 503 `decode part index`.

**Cause.** Block sizes counted 8 bytes for an origin or series, so one page exceeded 2 GiB. The reader refused such a page, and with it the whole
index. A flush took the whole backlog, and nothing opened a part before its commit.

**Fix.**
- The reader accepts these pages, so the parts of 0.3.0 open. A merge divides such a block instead of copying it.
- A block is halved while what its rows share exceeds 8 MiB. A page also takes a dictionary if repeats would more than double it: one long origin among
  many short ones was otherwise written once per row.
- The writer opens each flushed or merged part, and fails if it cannot.
- A flush takes at most half of the memtables' limit, and 512 MiB. It is halved after a timeout, or once its file outgrows that limit by half, as when
  many blocks repeat a large resource. For one batch, which cannot be halved, the leader counts those copies toward the limit on its decoded size.

**Rejected.** Halving a block whenever it is too large stores one large origin once per row.

**Cost.** One more pass over the codes of each repetitive column, and one decoding of each index. The format is unchanged. `RawBytes`, and with it
`rewritten_raw_bytes_total`, now includes origins and series.

**Tests.** `TestPartWithAPageAbove2GiBOpens`, `TestBlockSizeCountsWhatRowsShare`, `TestEncodeFailsIfThePartWouldNotOpen`,
`TestMergeDividesTheOversizedBlocksOfEarlierReleases`, `TestFlushIsDividedWhenItsBlocksRepeatALargeOrigin`.

A part of 2.2 GB decoded, written by the code of 0.3.0, was also read and merged once. With all the limits of this and the related fixes, 90 s of the
synthetic fleet keep their size in every signal, flushed and merged, within 0.01 bytes a record. CPU time was not measured reliably.
