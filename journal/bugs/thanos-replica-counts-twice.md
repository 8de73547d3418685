# A pair of servers with the label `replica` counts twice

Status: limit

Known from the documents.

**Symptom.** Sums are doubled if two Prometheus servers differ only in `replica`, the label of Thanos's examples.

**Cause.** Remote write does not tell an external label from one of the target.

**Fix.** None from the series alone: `m{replica="a"}` and `m{replica="b"}` are also the bytes of two database replicas behind one exporter, whose sum is right. A setting would be a feature. The `up` series of the target could tell
the two apart, since only an external label gives one target two of them. That was not built: queries, native aggregates and rollups all decide on one series at a time, and senders often drop `up`.

**Cost.** None: no fix was made.

**Test.** `TestReplicasOfThanosCountOnce`, expected to fail.
