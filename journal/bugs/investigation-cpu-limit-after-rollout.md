# One pod at its CPU limit was missed after a rollout

Status: fixed

- **Found by** a model developer, in the random workloads of an independent model tester.
- **Symptom.** Of 75 workloads in which one pod reaches 98% of its CPU limit after a rollout, 3 gave `no_anomaly`. The rollout had lowered or added the limit.
  0.5.0 misses two of those, and finds the other.
- **Cause.** When the series of the greater limit ended, [the greatest use of a minute](investigation-one-pod-at-cpu-limit.md) was no longer scaled to the greatest limit of that minute, which looked like a recovery.
  Before a first limit, the use counted as 70% of it, which raised the baseline above the usual share.
- **Fix.** Each use is divided by the limit of its own cell, and the greatest share of the minute counts. The time before a first limit has at most the later mean share.
- **Test.** `TestOnePodAtALoweredCPULimitIsFoundAtAnyPhase` and `TestTheUseBeforeAFirstLimitHidesNoFullPod`, seen failing.
- **Cost.** None.
