# A removed node wrote an erased value into the audit

Status: fixed

**Found by** an independent model tester.

**Symptom.** A node crashed and was removed, an address was erased, and the node started again. The audit then had its searches for the address. This was a regression from before the release.

**Cause.** An erasure waits only for members, and its rules are deleted when it ends. The node [stores its spool](removed-node-loses-audit-records.md) before it exits.

**Fix.** A removed node stores a record without its text if an erasure of that tenant has completed since. A [paused node](resumed-removed-node-stores-erased-value.md) and [others](late-audit-record-stores-erased-value.md) needed further fixes.

**Cost.** Those records lack their URL, body and error, whatever was erased.

**Test.** `TestRemovedNodeStoresNoTextFromBeforeACompleteErasure`, which failed without the fix.
