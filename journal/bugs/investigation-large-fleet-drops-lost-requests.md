# A large fleet missed lost requests against a given baseline

Status: fixed

**Found by** an independent model tester (`investigation_large_fleet_drops_lost_requests`).

**Symptom.** Above 64 services, a loss of 55% to 85% at an entry gave `no_anomaly` with any `baseline_offset`.

**Cause.** The screen gave an undated loss no score, so it was never dated. Fixing only that changed nothing: a baseline of 5 minutes also limits its
evidence to less than a large scope needs.

**Fix.** Such a service gets its details, and a loss in doubt takes its evidence from the last 3 hours. That is one more read for each such service.

**Cost.** The details of each such service, and one read of its last 3 hours.

**Test.** `TestALargeFleetFindsALossAgainstAShortBaseline`.
