# One pod at its CPU limit is missed after a rollout

Status: open

- **Found by** a model developer, in the random workloads of an independent model tester (`investigation_cpu_limit_after_rollout`).
- **Symptom.** Of 75 workloads in which one pod reaches 98% of its CPU limit after a rollout, 3 gave `no_anomaly` and one was `inconclusive`. The rollout had lowered or added
  the limit. 0.5.0 misses two of those three, and finds the other.
- **Cause.** Not diagnosed. With a point every minute, it depends on the phases of the use and the limit.
- **Attempts.** [An earlier fix](investigation-one-pod-at-cpu-limit.md) removed two other causes of this symptom.
- **Test.** `TestKnownBugOnePodAtALoweredCPULimitIsMissed` is the expected failure.
