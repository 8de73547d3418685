# Rows of a restored flush were never compared with a resend

Status: fixed

**Found by** an independent model tester.

**Symptom.** After `admin backup` and a restore, 50 spans that were resent in a new session became 100.

**Cause.** Only final parts counted as restored. An imported flush is not final, and neither were the outputs of its merge.

**Fix.** An imported flush counts, and a merge with one gives its outputs the final level. Those few parts are not merged again.

Selecting by commit epoch needs no mark, but the first flush of the new cluster has an epoch from before the import.

**Cost.** The outputs of a merge with an imported flush are not merged again.

**Test.** `TestRowsOfAnImportedFlushAreRestoredBeforeAndAfterItsMerge`, `TestResendsStoreEachRecordOnce`.
