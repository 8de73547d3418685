# The severity of a log's subject was its level

Status: limit

**Found by** an independent model tester. 0.5.0 has it too.

**Symptom.** `{"severity":"CRITICAL","level":"info"}` and `{"alert":{"level":"critical"},"level":"info"}` were error logs, and a cause at 0.98 in a healthy service.

**Cause.** The first field with a level key counted, at any depth. So did the first attribute, and the first field of a map.

**Fix.** In a body's text, a less nested field with the same key replaces the first.

**Failed attempt.** Preferring the least nested field of any key, and any key to `severity`, misread ECS's `{"log":{"level":"info"},"severity":"critical"}` and `{"severity":"ERROR","level":"debug"}`,
as an independent model tester found. That was undone.

**Limit.** Of two different keys the first counts, as in 0.5.0 (`investigation_two_level_fields`). Either can be that of the subject.

**Cost.** It needs decoder version 5, so records from before `finalize-upgrade` keep their level. A body with only a nested level is searched to the end of its first 2 KiB.

**Test.** `TestLevelOfARecordPrecedesThatOfItsSubject`, whose rows for version 4 show the former levels. `TestKnownBugTheFirstOfTwoLevelKeysCounts` has the limit.
