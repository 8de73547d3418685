# Undetected corruption beside a lost machine lost rows

Status: fixed

**Found by** a model, in a review of the documents. An independent model tester found the removal of a damaged file by reading.

**Symptom.** With three voters or no bucket, a part without an object had two files. A corrupt range in one and the loss of the other lost its rows. A node also
dropped its damaged file without verifying the other, and two files that were corrupt in different ranges were never repaired.

**Cause.** Corruption is found only within days, so two files tolerate one fault only if the first is known.

**Fix.** Such a part gets a third file on spare capacity: on a node with the tier's role that is not failing or degraded, and whose disk stays below 60%. An
eviction drops that file, so a cluster stores as much as before. Parity would cost less space, but repairs no deleted or wholly overwritten file, and needs a new format.

A damaged file leaves the catalog only after another has been verified. If none is intact, the repair takes each of up to eight ranges in which two copies differ
from one or the other, until the checksum matches.

**Cost.** Flushes write three files instead of two, as with five voters. Without a bucket, merges do too, and the disks use half as much again until they reach 60%.
After `finalize-upgrade`, existing parts are copied within `tiers.rebalance_bytes_per_second`. A tier with two nodes, or with fuller disks, has two files as before.

**Test.** `TestCorruptFileBesideALostNodeLosesNoRow`, `TestFilesThatAreCorruptInDifferentRangesRestoreEachOther`, `TestSpareThirdFilesTakeNoCapacityFromOtherParts`.
