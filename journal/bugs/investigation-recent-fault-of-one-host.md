# A recent fault of one host gave `no_anomaly` among thousands of services

Status: fixed

- **Found by** an independent model tester, and by the benchmark at the full load (`investigation_recent_fault_of_one_host`).
- **Symptom.** A host that had been 3.5 times as slow for 75 s gave `no_anomaly`, also in a scoped request.
- **Cause.** Every host was weighed against the long burst of a process that warms up, even if it had served the whole baseline. In a given window, the
  verdict check compared only parts of 5 minutes, which dilute a change that has just begun.
- **Fix.** `scanGroup` uses the usual burst for an ongoing shift of a minute or more, on a host of the baseline, without a rollout. The check also compares
  the end of a given window from a minute on, as it did for a default one.
- **Not kept.** The usual burst for every shift of such a host, which would double the evidence of bursts of 30 s in small scopes.
- **What remains.** Among thousands of services, the first minute, or 2 minutes of a new host, is the same data as a burst unless the change is gross.
  A restart on the same host and version that warms up for over a minute can now be a cause there.
- **Test.** `TestARecentFaultOfOneHostIsFoundAmongThousandsOfServices` replaces the expected failure. `TestAGrossChangeOfANewHostAtTheEndOfAGivenWindowIsNotHealthy`.
  The opposite is `TestABriefBurstOrAWarmUpOfOneHostIsNoAnomaly`.
- **Cost.** A second scan of a host with such a shift.
