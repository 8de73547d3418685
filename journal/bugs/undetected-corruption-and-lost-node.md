# Unnoticed corruption and a lost machine lose rows

Status: fixed

**Found by** a model, in a review of the documents.

**Symptom.** One copy of a part is corrupt, and the machine with the other is lost before a read or the scrub finds that.

**Cause.** These are two faults, and a hot or warm part has two copies.

**Partial fix.** One flipped bit made the whole part unreadable, up to 128 MiB, because a damaged copy refused every read. If no other copy answers, a
query now reads the damaged one, and the checksums of its ranges decide. Only reads of a corrupt range fail, with 503
(`TestIntactRangesOfTheLastCopyStayReadable`).

**Why that was not enough.** Bytes that one disk has overwritten, and whose only other copy is gone, exist nowhere. A faster scrub only shortens the
interval: no check finds corruption before it reads the bytes, and the node can be lost right after the damage. Parity within a file does not help
if all of it is damaged. It takes a third copy, which is half as many disks again.

**Fix.** The third copy is the object that write-through gives every merged part. Reads fall back to it, and the file is restored from it. A cluster
without a bucket still has two copies, as has a flush of a shard with three voters until its merge.

**Test.** `TestUndetectedCorruptionAndALostNodeLoseNoPart`.
