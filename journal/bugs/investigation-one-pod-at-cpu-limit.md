# One pod at its CPU limit was missed

Status: fixed

- **Found by** a model developer, in the random workloads of an independent model tester. Release 0.5.0 has it too.
- **Symptom.** One of six pods at 98% of its CPU limit gave `no_anomaly` if another pod shared its node, or a rollout had just lowered the limit.
- **Cause.** The confirmation took the mean of a counter's series in one process, and cAdvisor is one process for all pods of a node. After the rollout, it compared
  the real use with one that was scaled to the limit of the ended pods.
- **Fix.** Each series of a resource's counter is an instance, as for a gauge. A use that was scaled at all is confirmed against its own limit,
  and the greatest use of the last minute is divided by the greatest limit of that minute.
- **Test.** `TestOnePodAtItsCPULimitIsFound`, seen failing.
- **Cost.** None.
