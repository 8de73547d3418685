# An alert fired while no incident was open

Status: fixed

Found by an independent model tester.

**Symptom.** Four triggers: an alert that began before a closure but arrived after it; one that Alertmanager had let expire and that
returned with its old start; a retried resolution of an earlier firing; and 150 instances of which the first 100 resolved.

**Cause.** The closure was compared only with the alert's start. A firing with an old start always counted as overtaken, a resolution ended
whichever firing was current, and 100 instances were tracked.

**Fix.** `findEffect` decides what a notification means for its label set. A resolution must end after the known start. An old start fires
again when it is repeated, or arrives 3 minutes after the last change. A closed incident takes only what was firing in it. An incident
tracks 20,000 instances, and above that the firing ones of a notification replace resolved ones.

**Limit.** One firing notification within 3 minutes of a resolution looks exactly like an overtaken one, so it takes effect at its
repetition. An instance above the 20,000 that is in no later notification is unknown until its repetition. The record of an incident with
20,000 instances has up to 0.8 MB.

**Cost.** The larger record and the delayed firing under Limit. An alert's stored state has new fields, which a node of 0.5.0 drops.

**Test.** `TestStatusFollowsTheLatestEpisode` and `TestIncidentIsOpenUntilItsLastInstanceResolves`. `TestAlertsJoinTheRightIncident` keeps
its overtaken notification.
