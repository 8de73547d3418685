# A PromQL refusal waited for its own memory

Status: fixed

**Found by** an independent model tester.

**Symptom.** On nodes of 256 MiB, a range query over 4.8 million samples got its 422 after 16 to 28 s.

**Cause.** The scans took about 2 s in all. The rest was tasks that waited for memory which only their own request could release: 2 s until
the wait timed out, or 1 s until a hedge reached another copy.

- A task collected up to 16 MiB of results, reserved twice, which is more than the limit of a read on such a node. Its next block then found no room.
- Each pass over a subset of the series could hold a whole limit beside the series of earlier passes.

From the bucket it took 17 s for another reason: a pass that ran out of memory was discarded and repeated with fewer series, so a refusal took five or more scans.

**Fix.** The task of a divided step stops at a 32nd of the limit, and the next batch is scaled by the units that were read. A pass that runs out of memory
drops some of its series and goes on, and the next pass reads those. It thus ends with about as many complete series as fit, and a query that is too large is
refused after one or two scans. Only complete series decide on the refusal, as before.

**Result.** 2 s from disks. From the simulated bucket, 5.4 s instead of 18 s, where one scan of these rows takes 3.5 s. The queries that fit have the same answers.

**Cost.** A divided scan on a node below 5 GiB makes more calls. A concurrent step can still wait once for each division of its batch. Scan tasks have another optional field.

**Tests.** `TestDividedScanWaitsForNoMemoryOfItsOwn` and `TestPassesWaitForNoMemoryOfTheirOwnRequest` count refused reservations and scanned rows; both were seen
failing without the fix. `TestPassesGiveEachSeriesOnce` compares the answers of several passes and of one.
