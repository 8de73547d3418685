# Staleness markers entered the figures of evidence

Status: fixed

- **Found by** an independent model tester.
- **Symptom.** Before `finalize-upgrade`, an OTLP marker with the value 0 lowered the mean of a gauge in evidence. It could also pass for the start of a counter.
- **Cause.** Queries mask markers only from cluster version 4, because a task can run on a node of 0.3.0.
- **Fix.** Until then, each metric query of an investigation first scans for markers, and excludes their times with a filter that any node applies.
- **Test.** `TestEvidenceOmitsStalenessMarkers`.
- **Cost.** One more scan for each such query during an upgrade. It omits at most 1,000 times, and with them the points of other streams at those times.
