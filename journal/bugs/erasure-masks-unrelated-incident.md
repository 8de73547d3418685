# An erasure masked unrelated incidents and numbers

Status: fixed

**Found by** an independent model tester.

**Symptom.** An erasure limited to one service masked the findings of another. One of CVVs masked every three-digit number of reports and notes.

**Cause.** Incidents ignored the scope, and each collected value of 3 bytes was masked without its key.

**Fix.** An incident that names no selected service loses only collected values in its findings. Short numbers need their key once there are over 16. Always requiring it was rejected, because a report quotes version `1.4` without one.

**Cost.** One of many short numbers stays where a note quotes it without its key.

**Test.** `TestLimitedErasureKeepsTheIncidentOfAnotherService`, `TestManyShortNumbersAreMaskedOnlyBesideTheirKey`.
