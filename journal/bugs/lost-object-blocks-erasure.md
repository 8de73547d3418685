# A lost object stopped an erasure for ever

Status: fixed

**Found by** an independent model tester (`lost_object_blocks_erasure`).

**Symptom.** It stayed in `masking_rows` although the loss was accepted, so notes kept the value.

**Cause.** Only a part without locations counted as lost.

**Fix.** Scans ask `RemoveLostParts` first, for parts and manifest files, and end `incomplete`. The wait for a damaged object says what to do.

**Cost.** A scan first checks its parts for an accepted loss. An erasure that skips one ends `incomplete`.

**Test.** `TestErasureEndsIncompleteOnceALostObjectIsAccepted`.
