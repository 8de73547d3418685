# An erasure waited for the merge of a lost flushed part

Status: fixed

**Found by** an independent model tester (`lost_restored_flush_blocks_erasure`). 0.5.0 has it.

**Symptom.** A restore lacked the object of a flushed part, and the operator accepted that. Each erasure that selected the part stayed in `masking_rows`.

**Cause.** The scan awaits the merge of each flushed part that has a location. An absent one keeps that of its object, and is never merged.

**Fix.** It counts as lost, so the erasure ends `incomplete`. So does one that returns just before the end of the scan.

**Cost.** The end of each step of an erasure visits all entries of the catalog.

**Test.** `TestAbsentFlushIsReportedInsteadOfAwaited`, which failed without the fix.
