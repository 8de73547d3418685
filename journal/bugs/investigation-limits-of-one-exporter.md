# Full pods were healthy if one node exported all limits

Status: fixed

- **Found by** an independent model tester. No release had it.
- **Symptom.** The Collector's `k8s_cluster` receiver had the `host.name` of one pod's node. The pods of other nodes were at 98% of their limits, with `no_anomaly`.
- **Cause.** Uses and limits were paired by host once any two shared one, so the other hosts had no limit.
- **Fix.** They are paired by pod, and by host only if no pod has both.
- **Test.** `TestLimitsThatOneNodeExportsArePairedByPod`, seen failing.
- **Cost.** None.
