# Undocumented conditions hid documented symptoms

Status: fixed

- **Found by** an independent model tester.
- **Symptom.** `no_anomaly` for 85% of the requests lost against yesterday, for harm in metrics or queues that ended in
  the window, for a disk from 93% to 100%, and for a named symptom whose field only its records have.
- **Cause.** Each detector had conditions of its own.
- **Fix.** Lost throughput counts if it has an onset, or against the same time of day. Metrics have the thresholds of
  spans, and their ended shifts count from 3 minutes. A resource near its limit needs half of its headroom. Messages are
  sampled from the last hour of the window. A named filter falls back to all records of the service. The manual said "a
  third of the requests" for a fall *to* a third, and now says so.
- **Test.** `thresholds_test.go`, from `TestAnalyzeFindsLostThroughputAgainstADistantBaseline` to
  `TestAnalyzeFindsANamedSymptomWhoseFieldNoOtherRecordHas`.
