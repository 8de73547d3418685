# An alert that fired in a short stall never paged

Status: fixed

**Found by** a developer, from the source of Alertmanager. 0.5.0 posts in the same way.

**Symptom.** In a simulation, an alert of 40 s whose firing was 25 s late got no notification.

**Cause.** Alertmanager waits a whole `group_wait` from the arrival of a firing that is younger than that. The resolution was on time, and came first.

**Fix.** For 35 s after such a firing, its resolution is as late as the firing was. That covers the default `group_wait`, and not a failover in that time.

**Cost.** That resolution, and the later transitions of its group, wait up to 35 s.

**Test.** `TestAlertThatOutlastsGroupWaitPagesAfterAShortStall`, seen failing.
