# An incident stayed open if a late alert ended before its episode began

Status: fixed

Found by an independent model tester, before the release of 0.6.0.

**Symptom.** Two label sets shared a name and a service. The firing of one arrived after a later firing of the other. Both resolved in
Alertmanager, and the incident stayed open.

**Cause.** A label set without a stored start took that of its episode, so its resolution counted as that of an earlier firing.

**Fix.** Each firing label set stores its own start. Without one, as after a change by 0.5.0, any resolution ends it.

**Cost.** About 25 bytes for each firing label set.

**Test.** `TestInstanceThatEndedBeforeItsEpisodeResolves`.
