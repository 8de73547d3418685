# A merged incident had the impact of its first service

Status: fixed

Found by an independent model tester.

**Symptom.** It was titled "Failing in admin" with 121 failed requests, while web had 2,897.

**Cause.** `absorbIncident` dropped the findings of the other incident.

**Fix.** Findings on one cause unite their impacts by service, the largest first. An incident that nobody has edited takes the title of the
larger impact.

**Cost.** Stored findings have the new field `Impacts`, which a node of 0.5.0 drops. A merge can change the title of an unedited incident.

**Test.** `TestMergedIncidentHasAllImpactsAndTheTitleOfTheLargest`.
