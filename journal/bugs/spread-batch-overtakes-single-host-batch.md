# A spread batch overtook single-host and numbered ones

Status: fixed

Found by an independent model tester. Of 20 snapshots, 11 had a spread batch without earlier acknowledged batches of its
tenant, also of a numbered stream.

**Cause.** As in [the same find of another tester](spread-batch-overtakes-earlier-batch.md).

**Fix.** As there.

**Test.** `TestEveryBatchOfASpreadingTenantWaitsForItsReport`.
