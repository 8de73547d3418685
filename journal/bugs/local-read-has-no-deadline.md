# A query's read of its own node's file had no timeout

Status: fixed

**Found by** a review of the code.

**Symptom.** On a hung disk, the read kept its CPU slot for ever and did not mark the disk as stalled. The query relied on a hedge, which is
not started while other work waits for a slot.

**Cause.** `ReadLocalRange` read into pooled memory of the caller, so it could not abandon the read.

**Fix.** It reads into a buffer of its own, under the timeout of the disk, and copies the result. Cost: a goroutine and a copy per range.

**Test.** `TestReadOfAStalledDiskUsesTheOtherCopy`.
