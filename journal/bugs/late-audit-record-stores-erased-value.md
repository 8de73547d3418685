# A lost node or a long request wrote an erased value into the audit

Status: fixed

**Found by** the developers, by reading.

**Symptom.** A node that was declared lost keeps its spool when it rejoins, and stored it after an erasure that had not waited for it. A request that outlasted an erasure, such as a tail, stored its text again at its end.

**Cause.** Only [removed nodes](removed-node-stores-erased-value.md) compared their records with the complete erasures.

**Fix.** A record is stored without its text if its request began before the end of a complete erasure of its tenant. Those of a member's last 5 s keep it, like any later search.
The first form compared with the start of the erasure, and an independent model tester found that it missed a tail that was opened meanwhile.

**Cost.** Those records lack their URL, body and error, whatever was erased. A listing takes the URL and the body from the record of the request's start, if there is one.

**Test.** `TestRemovedNodeStoresNoTextFromBeforeACompleteErasure`, whose cases of a lost node and a long request failed without the fix.
