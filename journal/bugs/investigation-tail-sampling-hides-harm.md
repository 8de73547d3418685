# Harm that a tail sampler kept was removed as an artifact

Status: fixed

- **Found by** an independent model tester. 0.3.0 did not have it.
- **Symptom.** With a constant policy that keeps slow traces, a slow canary, a slow host or 6% of slow requests gave
  `no_anomaly`. So did failures long after a change of the sampling rate.
- **Cause.** Such harm changes the mean weight of the spans. The weighted mean duration then had to double, which is
  only one of the rules for latency, and only at the first onset. The service's symptom had displaced the host's.
- **Fix.** A doubled weighted share of spans beyond any duration confirms the symptom, at the onset or in the last 2
  minutes. A symptom that awaits this confirmation displaces no other.
- **Test.** `TestAnalyzeFindsSlowRequestsThatATailSamplerKeeps`, `TestAnalyzeFindsFailuresLongAfterAChangeOfSampling`.
  The case of later failures also passed before the fix.
