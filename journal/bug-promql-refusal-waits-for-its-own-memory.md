# A PromQL refusal waited for its own memory

**Found by** an independent model tester.

**Symptom.** On nodes of 256 MiB, a range query over 4.8 million samples got its 422 after 16 to 28 s.

**Cause.** The scans took about 2 s in all. The rest was tasks that waited for memory which only their own request could release: 2 s until
the wait timed out, or 1 s until a hedge reached another copy.

- A task collected up to 16 MiB of results, reserved twice, which is more than the limit of a read on such a node. Its next block then found no room.
- Each pass over a subset of the series could hold a whole limit beside the series of earlier passes.

**Fix.** The task of a divided step stops at a 32nd of the limit, and the next batch is scaled by the units that were read. A pass is divided
once it and the earlier ones exceed the limit by a 16th. Only complete series decide on the refusal, as before.

**Result.** About 2 s, with the same answers for the queries that fit.

**Cost.** A refusal scans about seven times instead of five, and a divided scan on a node below 5 GiB makes more calls. A concurrent step can still wait once
for each division of its batch. Scan tasks have another optional field.

**Tests.** `TestDividedScanWaitsForNoMemoryOfItsOwn` and `TestPassesWaitForNoMemoryOfTheirOwnRequest`, which count refused reservations. Both were seen failing without their fix.
