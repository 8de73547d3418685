# A limited erasure left values in recorded series after a restart

Status: fixed

**Found by** an independent model tester.

**Symptom.** With a rolling restart during `masking_rows`, an erasure with `--service` ended `complete`, and the series of rules and `ALERTS` kept the card number.

**Cause.** Scan tasks omitted the collected values throughout that phase, also for its last scan, which masks only those. A restarted worker opened its masker from such a task, and cached it.

**Fix.** One function says which values a masker needs. The tasks and the revision of the cache both use it.

**Test.** `TestScanOfRecordedSeriesGetsTheCollectedValues`, seen to fail. A test on real processes without a restart passed before the fix, because an earlier step fills the cache of each node.

**Cost.** Each task of that scan carries up to 1 MiB of values.
