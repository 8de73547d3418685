# A large resource was stored once for each day of its records

Status: fixed

Found by a model developer who read the code. A merged part spans at most one day and has its own copy of each resource.
So a batch with one large resource and a record on each of 390 days grew 390 times, outside the limit on its decoded size.

**Fix.** A resource above 64 KiB counts toward that limit once for each day of its records. Smaller ones do not, so that
no ordinary backfill is refused. Acknowledged batches replay without the limit.

**Test.** `TestLeaderRefusesABatchThatItsFlushCouldNotHold`.
