# The web UI omitted recorded changes

Status: fixed

**Found by** an independent model tester.

**Symptom.** A rollback during an incident was not on its timeline, and a change without a service was on no chart.

**Cause.** The timeline had only the stored events, and Services dropped each change that did not name the service of a card.

**Fix.** The page merges the changes of the services of the alerts and causes into the timeline, without waiting for them. The Markdown export still has only the stored events.

**Test.** `TestTimelineHasTheChangesOfItsIncident` and `TestServiceFiguresAreOfTheirRange`, seen to fail.

**Cost.** One listing of changes for each refresh of an incident.
