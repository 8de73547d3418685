# A scale-up was an outage

Status: fixed

**Found by** an independent model tester (`investigation_scale_up_is_outage`).

**Symptom.** "The mean of checkout up is 1. checkout is unavailable" at 0.99.

**Cause.** Every metric of targets was divided by the desired replicas, also those of single targets.

**Fix.** Only the ready replicas of a kind of workload are divided by the desired ones of that kind. Targets that are still starting count only after 5
minutes, unless fewer are available than before.

**Cost.** New targets that never become available count only after 5 minutes.

**Test.** `TestAScaleUpIsNoOutage`.
