# The version of one signal was compared with that of another

Status: fixed

**Found by** an independent model tester (`investigation_version_differs_by_signal`).

**Symptom.** An image tag in logs "appeared" with the first error log, and a bad image was ruled out because the constant version of the spans failed too.

**Cause.** Rollouts and their control groups pooled the versions of all signals.

**Fix.** A rollout must follow a version that shares a signal with it, and the versions of spans are no control group for one that no request has.

**Cost.** A version is no rollout unless an earlier one shares a signal with it.

**Test.** `TestAVersionIsComparedWithThoseOfItsSignal`.
