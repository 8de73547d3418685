# A partly copied keys file gave 401

A lead of an independent model tester, confirmed by a test. A file that is read halfway through a copy, and ends after an entry,
is valid. The other keys got 401, after which a Collector drops its batch.

**Fix.** A batch whose key is missing from a version that is under a second old, but was in the last older one, gets 503.

**Cost.** A revoked key's batches get 503 for a second. A copy that pauses for longer than that still gives 401.

**Test.** `TestPartlyCopiedFileRefusesNoBatchPermanently`.
