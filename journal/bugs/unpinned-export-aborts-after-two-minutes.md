# An export without a snapshot was aborted after 2 minutes

Status: fixed

**Found by** an independent model tester.

**Symptom.** A slow client got 29,971 of 150,000 rows.

**Cause.** Each slice is planned again, and nothing kept the epoch.

**Fix.** The export holds its layout, as a long read does, for at most 2 hours, and a held epoch can be planned by its tenant. A pin was
rejected, because it costs every small export a commit and can be refused.

**Test.** `TestExportWithoutASnapshotHoldsItsEpoch`, `TestHeldEpochCanBePlannedAgainByItsTenant`.
