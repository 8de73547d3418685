# Long series exceeded the budget in flushes and merges

Status: fixed

**Found by** an independent model tester.

**Symptom.** With a budget of 1 GiB, one batch that decoded to 310 MB, or the merge of 40 flushes of 25,000 series of 2 KB, exhausted node after node.

**Cause.** Block sizes and the reservation of a merge omitted series. The series index copied all series of a part twice more. The limit on a decoded
batch was 512 MiB on any node.

**Fix.** Blocks count their series, and a merge reserves them. A merge ends an output at 48 MiB of indexes, and a flush omits a series index above
128 MiB. A leader refuses, with 413, a batch that decodes to more than 14% of its budget, within 128 to 512 MiB. A replay has no such limit.

Batches that 0.3.0 has already acknowledged are [replayed in chunks](large-batch-of-0-3-0-exceeds-memory.md).

**Cost.** Below 3.6 GiB the limit on a decoded batch is lower. Queries of a flushed part without a series index read its blocks.

**Tests.** `TestBlockSizeCountsWhatRowsShare`, `TestSeriesIndexIsBounded`, `TestLeaderRefusesABatchThatItsFlushCouldNotHold`.
