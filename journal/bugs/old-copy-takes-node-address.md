# An old copy of a directory took the running node's address

Status: fixed

**Found by** an independent model tester.

**Symptom.** The copy was rejected after 0.2 s, but the catalog kept its address, so no node reached the running one again.

**Cause.** A process registered only once.

**Fix.** A node registers again whenever the catalog has another address for its ID.

**Test.** `TestNodeRegistersAgainAfterACopyOfItsDirectory`.
