# Restored sessions changed a pinned listing of origins

Status: fixed

**Found by** an independent model tester (`restored_sessions_vary_under_pin`).

**Symptom.** After a restore, `/api/v1/origins` gave 2 to 4 different responses under one snapshot for a source with three sessions.

**Cause.** A restore gives all earlier sessions one first index. Coverage told sessions apart by their hash only if they were anonymous, so the order of a map
selected one of the others.

**Fix.** Every declaration has its session's hash. Start times give the end of each restored session.

**Cost.** Each declaration has a session's hash, and from cluster version 6 a stream stores its start time.

**Test.** `TestEarlierRestoredSessionsStayDistinct`.
