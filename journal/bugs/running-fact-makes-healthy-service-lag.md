# A `running` fact made a healthy service lag for ever

Status: fixed

**Found by** an independent model tester, before the release of the change that caused it.

**Symptom.** A service was `lagging` from 2 minutes after the fact, if one of its stated pods was behind an agent and another was not, or if one delivered under another service name.

**Cause.** The check for [pods without records](running-pod-without-records-is-unnoticed.md) searched only the instances of one service. A stream with watermarks has no instance for each pod.

**Fix.** The check is removed.

**Cost.** That bug is open again.

**Test.** `TestRunningPodThatDeliversUnderAnotherNameDoesNotLag`, which failed without the fix.
