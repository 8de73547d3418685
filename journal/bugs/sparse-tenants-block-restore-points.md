# Many tenants with occasional spread batches prevented every restore point

Status: fixed

**Found by** an independent model tester (`sparse_tenants_block_restore_points`).

**Symptom.** With 800 tenants that each sent a batch without a host every 160 s, the cluster never wrote a backup.

**Cause.** A point needed a seal that held no tenant's epoch. Each registration of a spread sender holds one for a seal or two, and registrations expire after
2 minutes.

**Fix.** If only registrations hold epochs, the requested point applies the report fence to all tenants. It begins at the first seal whose reports all follow
that, which is the condition that also ends a registration's hold. Beginning at the held epoch was rejected: each tenant has another, and flushes have passed their cuts.

**Cost.** For about a second of each such point, every acknowledgement waits for a report to the catalog.

**Test.** `TestRestorePointBeginsWhileEverySealRegistersASpreadSender` and `TestEveryBatchOfASpreadingTenantWaitsForItsReport`.
