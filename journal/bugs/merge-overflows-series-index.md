# A merge of over 4 GiB of distinct series panicked

Status: fixed

**Found by** an independent model tester.

**Symptom.** The merge of 130,000 series of 35 KB, 3 MB stored, failed with `slice bounds out of range` on every worker.

**Cause.** The series index keeps all series of an output in one dictionary with 32-bit offsets. An output ended only by its compressed size.

**Fix.** An output also ends at 48 MiB of decoded indexes, and a writer drops a series index above 128 MiB. Small parts that a merge cannot reduce
get level 255 and are not merged again.

**Cost.** Such series stay in several small parts.

**Tests.** `TestSeriesIndexIsBounded`, `TestSmallPartsThatCannotBeCombinedAreNotMergedAgain`.

The tester's script also expects one merged part. That part would need a series index of 4.5 GB, so the merge deliberately leaves 65. It ran without a
panic, and three nodes took 4.1 GB instead of 21.
