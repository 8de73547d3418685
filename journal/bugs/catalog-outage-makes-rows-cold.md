# An outage of the catalog put current rows into the cold tier

Status: fixed

Found by an independent model tester.

**Symptom.** Two of the catalog's voters were paused for 25 s during a merge. Its output, seconds old, became an object for good, although
the disks were nearly empty. A query of the last 15 minutes then needed the bucket.

**Cause.** A failed reservation of copies counted against their healthy nodes. Once too few were left, the part went to the bucket, whose
reservation succeeded when the catalog returned. Rows [never return to a higher tier](operator-small-cases-tiers.md).

**Fix.** A failed reservation fails the flush or the merge, which is repeated.

**Cost.** A merge that meets an outage of over 10 s does its work again.

**Test.** `TestFailedReservationMakesNoPartCold`.
