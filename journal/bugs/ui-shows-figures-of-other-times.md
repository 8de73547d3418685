# Services showed figures of other times

Status: fixed

**Found by** an independent model tester.

**Symptom.** A range in the future had the current symptoms and figures. Beside a dead host, the figures stayed at the time of its last record, even before the range, while the other hosts failed.
`epochstore-changes` counted as a service.

**Cause.** The overview and the page both took the last minute before the newest or the delivered time, without a bound at the start of the range.

**Fix.** That minute lies inside the range. If data is late, a ratio is that of the records that have arrived, and so is a rate that exceeds the last delivered one. Both are marked as partial.

**Test.** `TestServiceFiguresAreOfTheirRange`, seen to fail in each case.

**Cost.** One more request for a page with a late service.
