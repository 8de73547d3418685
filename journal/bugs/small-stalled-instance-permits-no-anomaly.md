# A small stalled instance permits `no_anomaly`

Status: limit

**Known from** [the design of coverage](../coverage-bounds.md) (`small_stalled_instance_permits_no_anomaly`).

**Symptom.** One host of 16 has delivered nothing for 4 minutes. The verdict is `no_anomaly`, although all its requests can have failed.

**Cause.** Without a lifecycle fact, an end and a stall give the same records. The result lists the instance, and permits `no_anomaly` if the bound on its traffic is under 10%.

**Fix.** None. Release 0.4.0 inferred ends from successors and rates, which gave wrong answers and made most investigations of a churning fleet `inconclusive`.

**Cost.** None: no fix was made.

**Test.** `TestSmallStalledInstanceExcludesNoAnomaly`, an expected failure.
