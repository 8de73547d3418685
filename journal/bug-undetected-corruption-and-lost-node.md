# Unnoticed corruption and a lost machine lose a part (open)

**Found by** a model, in a review of the documents.

**Symptom.** One copy of a part is corrupt, and the machine with the other is lost before a read or the scrub finds that.

**Cause.** These are two faults, and a hot or warm part has two copies. No check can find corruption before it reads the bytes, and a disk
of 20 TB takes over a day at 200 MB/s.

**Fix.** None. Verification now bypasses the page cache, and `copy_unverified` and `copy_damaged` keep unknown copies from being reported as
healthy, but that only shortens the interval. Closing it needs a third copy or parity, which is another storage design and half as many
disks again.

**Test.** `TestUndetectedCorruptionAndALostNodeLoseNoPart`, expected to fail.
