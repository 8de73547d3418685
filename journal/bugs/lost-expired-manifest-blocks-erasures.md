# A lost manifest file that had expired blocked every erasure

Status: open

**Found by** an independent model tester (`erase_expired_lost`), with manifest files from a build with shorter delays.

**Symptom.** After the accepted loss of a manifest file and the expiry of its day, each erasure stayed in `deleting_copies`. The objects that it listed stayed in the bucket.

**Cause.** An expired file leaves the garbage once its objects are deleted, which needs its list. An erasure waits for all earlier garbage.

**Fix.** A file whose loss is accepted leaves the garbage. Its objects are then [unlisted](../unlisted-objects.md), and the next sweep or erasure deletes them. Until the acceptance, the log names that remedy.

**Remaining** (`lost_manifest_files_block_erasures`), found by another tester. While a second lost file has not expired, the sweep cannot tell its objects from those of the first. It keeps all, and fails
because their count is not the one that the file lists. Erasures wait until that file has expired too.

**Rejected.** Ignoring that failure would let an erasure be `complete` beside expired objects with its values. Deleting them all would lose the rows of a file that returns.
The footer of each object shows whether a lost file can list it. That was not built.

**Lead**, read or seen once, not reproduced: an expired manifest file that is corrupt instead of missing may block erasures.

**Cost.** None.

**Test.** `TestExpiredManifestLeavesTheGarbageOnceItsLossIsAccepted` failed without the fix. `TestDamagedManifestDoesNotStopTheExpiryOfOthers` is its opposite. `TestSweepEndsBesideTheAcceptedLossOfAManifestFile` is expected to fail.
