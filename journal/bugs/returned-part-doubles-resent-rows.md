# A part that returned doubled resent rows

Status: fixed

**Found by** an independent model tester.

**Symptom.** 100 rows became 200 when a node returned after `--abandon-data` and a resend, or when an object that was absent during a retry was put back.

**Cause.** The search for stored rows took an unreadable part for one without rows, although it stayed in the catalog.

**Fix.** A row that is not found, and whose time and service such a part has, gets its batch 503 with the remedy. The part's return makes the batch a duplicate.
`admin recover --accept-loss` or `accept-missing-objects` lets it be stored. The cost is a stopped stream until then, also for a new batch that can be a resend.

**Test.** `TestResendsStoreEachRecordOnce` and `TestDamagedObjectStopsOnlyItsBatchesUntilItsLossIsAccepted`.
