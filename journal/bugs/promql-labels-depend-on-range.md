# A succession of streams is one series only in some ranges

Status: open

**Found by** a review of the rules for distinct series.

**Symptom.** Worker 3 replaces worker 2, which was concurrent with worker 1 half an hour earlier. `count(m)` is then 1, but 2 for 5 minutes in a range that includes worker 1.

**Cause.** A series has one label set for the whole range, so a collision anywhere in it separates all its streams.

**Fix.** None. Labels for only the concurrent times would cut a stream that continues. Separating all streams in every range breaks joins, and the equality with Prometheus
across a changed attribute.

**Cost.** None: no fix was made.

**Test.** `TestSuccessionHasOneValueInEveryRange`, expected to fail.
