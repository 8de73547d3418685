# Clusters with a common ancestor overwrote each other's objects

Status: fixed

**Found by** an independent model tester.

**Symptom.** Two restores of one backup, or old copies of a restored cluster's directories, wrote to the same object keys. One cluster then
returned the other's records with status 200.

**Cause.** An object's key is its copy ID. After an import the next ID depended only on the backup, and copies of the directories continued
from an ID that the original had used.

**Fix.** From cluster version 4, each import and each registration skips a random number of up to 2^40 copy IDs. The gap is part of the
command, so earlier logs replay unchanged. Two histories that each write n objects collide with a probability of about n/2^39.

A tester then found that copies from before `finalize-upgrade` get no gap, so that command now adds one to the original. Until then,
[conditional writes](unfinalized-copies-overwrite-objects.md) protect the objects.

**Test.** `TestCatalogsWithOneAncestorIssueDifferentCopyIDs`.
