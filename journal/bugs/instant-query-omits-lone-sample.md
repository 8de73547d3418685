# An instant query omits a lone sample that a range query shows

Status: open

**Found by** an independent model tester, in 17 of 24,000 random points after the [fix of markers](marker-beside-lone-sample-is-dropped.md).

**Symptom.** Both servers of a pair stop, and minutes later send one sample each, at 529 and 602 s. At 840 s a range query has the series, and an instant query does not.

**Cause.** Not traced. The choice between the replicas probably depends on earlier samples that only the range query reads.

**Attempts.** None beyond that fix.

**Test.** `TestKnownBugInstantQueryOmitsALoneSampleOfReplicas`, an expected failure.
