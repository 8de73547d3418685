# Healthy services with unlike operations were inconclusive

Status: fixed

**Found by** an independent model tester (`healthy_mix_is_inconclusive`), in [the check of `no_anomaly`](../measured-no-anomaly.md).

**Symptom.** A periodic batch route, a busier slow route, a replaced pod of a slow route and a scale-down made a service and its tenant `inconclusive`.

**Cause.** The check summed all operations, compared a new host with the whole service, and took every fall of replicas for an outage.

**Fix.** A gross change of spans must remain when each operation is taken relative to its own baseline. The stated figures are still those of the sums. A new
host is compared with the worst host that served for a quarter of the baseline, so one that is only as slow as such a host passes the check. A partial fall of
replicas without a desired number is a gap that permits `no_anomaly` while requests are served.

**Cost.** The check passes a new host that is as slow as the worst earlier one, and an unplanned partial loss of replicas while requests are served.

**Test.** `TestMoreRequestsOfASlowOperationAreHealthy`, `TestAReplacedHostOfASlowOperationIsHealthy`, `TestFewerReplicasBesideHealthyRequestsAreADoubt`.
