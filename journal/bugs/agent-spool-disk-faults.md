# One disk fault stopped the agent's delivery

Status: fixed

**Found by** an independent model tester.

**Symptom.** An unreadable file, a read-only file system or a flipped bit in `session.json` blocked all later batches, stopped the start, or
changed the source.

**Cause.** EIO counted as transient, the queue advanced only after an unlink, and all batches took their source from one file without a
checksum.

**Fix.** Every read error but a shortage of descriptors or memory quarantines the file. A failed unlink or rename is logged, and the queue
advances. Each batch file has its own source and session under its checksum, so a damaged session file only starts a new session. That also
makes a changed `--source` apply at once, as on a machine image with a pending batch.

**Test.** `TestDeliveryAfterFault`, `TestBatchThatCannotBeDeletedDoesNotBlockLaterOnes`, `TestChangedSourceAppliesToNewBatchesAtOnce`.
