# Erased metric points doubled after a restore

Status: fixed

**Found by** an independent model tester, as a regression against 0.5.0.

**Symptom.** An erasure had masked a label, the cluster was restored, and the tenant had a later rule for that label. An exact resend stored each point again.

**Cause.** The erasure and the rule hash the label with different keys, and two different hashes counted as two series. A backup also had no times of erasures.

**Fix.** At the times that an erasure has changed, a point that equals no stored one is compared without its hashes. Backups keep each tenant's `ErasedTimes`. After the restore of an earlier backup, all earlier times count as erased.

**Cost.** A field of cluster version 6. At those times, a point that equals a stored one only apart from masks is reported as rejected instead of stored.

**Test.** `TestPointOfARuleEqualsThatOfARestoredErasure`, which failed without the fix, and `TestErasedTimesOutlastRestores`.
