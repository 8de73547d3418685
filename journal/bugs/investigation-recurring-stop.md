# A recurring stop of the requests is no cause

Status: limit

**Found by** an independent model tester (`recurring_outage_is_no_anomaly`).

**Symptom.** A request counter that stands still, after six such stops in an hour, gives `no_anomaly` in a fleet-wide request or a given window.

**Cause.** A worker that pauses gives the same data, and most fleets have one.

**Fix.** `gaps` states the doubt, and a request about that service is `inconclusive`. With default windows that is for a stop that goes on, and in a given
window for its longest one. It has no cost.

**Test.** `TestKnownBugARecurringStopInAFleetIsNoCause`, `TestARecurringStopIsADoubt`, `TestARecurringStopInAGivenWindowIsADoubt`.
