# A recurring stop of the requests is no cause

Status: limit

**Found by** an independent model tester (`recurring_outage_is_no_anomaly`).

**Symptom.** A request counter that stands still, after six such stops in an hour, gives `no_anomaly` in a fleet-wide request or a given window.

**Cause.** A worker that pauses gives the same data, and most fleets have one.

**Fix.** With default windows `gaps` states the doubt, and a request about that service is `inconclusive`. Given windows have no such gap yet.

**Test.** `TestKnownBugARecurringStopInAFleetIsNoCause`, `TestARecurringStopIsADoubt`.
