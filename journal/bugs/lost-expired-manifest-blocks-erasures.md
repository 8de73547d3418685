# A lost manifest file that had expired blocked every erasure

Status: fixed

**Found by** an independent model tester (`erase_expired_lost`), with manifest files from a build with shorter delays.

**Symptom.** After the accepted loss of a manifest file and the expiry of its day, each erasure stayed in `deleting_copies`. The objects that it listed stayed in the bucket.

**Cause.** An expired file leaves the garbage once its objects are deleted, which needs its list. An erasure waits for all earlier garbage.

**Fix.** A file whose loss is accepted leaves the garbage. Its objects are then [unlisted](../unlisted-objects.md), and the next sweep or erasure deletes them. Until the acceptance, the log names that remedy.

**Cost.** None.

**Test.** `TestExpiredManifestLeavesTheGarbageOnceItsLossIsAccepted` failed without the fix. `TestDamagedManifestDoesNotStopTheExpiryOfOthers` is its opposite.
