# A series outlived its staleness marker beside a dead Prometheus

Status: fixed

**Found by** an independent model tester. 0.5.0 has it too.

**Symptom.** If one server of a pair failed together with a target, the series stayed for 5 minutes, and `absent` did not fire.

**Cause.** A marker was dropped if another replica was not yet overdue at its time.

**Fix.** It moves to the time at which all others are overdue, unless one has a sample until then.

**Cost.** None.

**Test.** `TestMarkerEndsASeriesWhenTheOtherReplicaIsOverdue`, seen failing.
