# A recovery before `finalize-upgrade` doubled resends

Status: fixed

**Found by** an independent model tester.

**Symptom.** `admin recover` at cluster version 5 said that resends are compared with the stored records, but 16 of 206 were stored twice.

**Cause.** The catalog records lost batch index files only from version 6, since nodes of 0.5.0 must compute the same state.

**Fix.** A recovery without that record counts as the loss of all timed index files up to the end of its stated losses. This is derived at each lookup, so it also covers the recoveries of 0.5.0.

**What remains.** A recovery that has lost only index files states no time, and neither are files of untimed batches covered.

**Cost.** After such a recovery, a late batch with records from before it is compared with the stored rows.

**Test.** `TestRecoveryBeforeVersion060CanHaveLostAnyEarlierIndex`, which failed without the fix.
