# The severity of a log's subject was its level

Status: fixed

**Found by** an independent model tester. 0.5.0 has it too.

**Symptom.** `{"severity":"CRITICAL","level":"info"}` and `{"alert":{"level":"critical"},"level":"info"}` were error logs, and a cause at 0.98 in a healthy service.

**Cause.** The first field with a level key counted, at any depth. So did the first attribute, and the first field of a map.

**Fix.** One selector serves all three. It prefers the least nested field, and then any key to `severity`.

**Cost.** It needs decoder version 5, so records from before `finalize-upgrade` keep their level. A body with only `severity` is searched to the end of its first 2 KiB.

**Test.** `TestLevelOfARecordPrecedesThatOfItsSubject`, whose rows for version 4 show the former levels.
