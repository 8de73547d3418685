# An erasure waits for a snapshot from after its masks

Status: open

**Found by** an independent model tester.

**Symptom.** With a retention of 30 s and an incident, an erasure with `--revoke-snapshots` stayed in `deleting_copies` for over 10 minutes. One snapshot during `awaiting_snapshots` has the same effect.

**Cause.** A flush that expires instead of being merged is kept for every pin that reads its stream history. The erasure awaits each one that ended before its derived rows were masked, since it can have such rows. It revokes only the pins before its barrier, which is earlier.

**Attempts.** None in code. Not waiting could leave unmasked derived rows, and revoking would end snapshots that have only masked rows, also those of other tenants. A fix replaces such a flush by its history and its retained rows. The status now names later snapshots.

**Cost.** None: no fix was made.

**Test.** `TestErasureWaitsForNoSnapshotAfterItsBarrier`, an expected failure.
