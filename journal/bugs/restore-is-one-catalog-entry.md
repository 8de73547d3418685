# A restore imported all parts in one catalog entry

Status: fixed

**Found by** an independent model tester.

**Symptom.** The restore of 360,000 parts took its node to 2.85 GB of its 3 GiB. About 2.8 million would exceed the 1 GiB of an RPC.

**Cause.** The catalog accepted one import for each source cluster, so the entry grew with the backup, and Raft holds several copies of it.

**Fix.** From cluster version 4, the import is split into entries of 4,096 parts. The catalog keeps all but the last in packed form, and applies them
with the last, so no read, rollup or backup sees a partial import. A repeat starts again. With a generated backup of 360,000 parts, the restoring
node's peak fell from 2,169 to 1,107 MiB; 1 million parts took 2,510 MiB.

**Cost.** Three command fields and a checkpoint field. The chunks of an interrupted restore stay in the catalog until the next one. The restoring
node still decodes the whole backup.

**Test.** `TestLargeImportHasBoundedEntriesAndTakesEffectAtOnce`, `TestRepeatedImportReplacesAnInterruptedOne`.
