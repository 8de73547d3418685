# An erasure waits for the snapshots of expired parts

Status: open

**Found by** an independent model tester.

**Symptom.** With a retention of 30 s and an incident, an erasure with `--revoke-snapshots` stayed in `deleting_copies` for over 10 minutes. One snapshot during `awaiting_snapshots` had the same effect, until its release.

**Cause.** An expired part is kept for the pins of its tenants, and an expired flush for every pin that reads its stream history. The erasure awaits each one that ended before its derived rows were masked. It revoked only the pins before its barrier, which is earlier.

**Attempt.** The barrier now moves past those expiries, which fixes the wait for the tenant's own snapshots. `finalize-upgrade` moves it for an erasure that already waits, a gap that another tester found. It fails for a flush that another tenant's snapshot keeps. Not waiting could leave unmasked rows, and an erasure must not end that snapshot. A fix writes the history of a flush when it expires, as a merge does.

**Cost.** `--revoke-snapshots` can end a snapshot that was created during the erasure, if selected parts expire after it.

**Test.** `TestErasureRevokesALaterSnapshotOnlyIfThatRetainsAnExpiredPart` and `TestFinalizationLetsAnErasureRevokeTheSnapshotOfAnExpiredPart`, which failed without the change, and the expected failure `TestErasureWaitsForNoSnapshotOfAnotherTenant`.
