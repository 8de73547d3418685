# Expired spans discard a baseline of metrics

Status: fixed

**Found by** an independent model tester, in the documents.

**Symptom.** A fault that only metrics show, and that is older than the retention of spans, is `inconclusive` although the given baseline still has those metrics.
The report names the expiry.

**Cause.** All signals share one timeline. A signal expires one part at a time, so its remains in the baseline would look like a change of traffic.

**Fix.** If the search without the baseline finds no cause, a second one compares it, with the expired signals left out of the rollups of both windows. The layout
of the cells names those signals, so it is part of each cache key. Its causes must be in the first search's scope, and in a signal that both windows have.

**Failed attempt.** When the search for the onset also went back beyond the expiry, the first retained logs were quoted as new.

**Test.** `TestABaselineIsComparedByTheSignalsThatItRetains`. Its first case was the expected failure.

**Cost.** A second search, without the symptom index, for a request with such a baseline and no other cause. An onset before the expiry is not dated.
