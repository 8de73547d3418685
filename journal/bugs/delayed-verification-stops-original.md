# A delayed verification stopped the original of a copied cluster

Status: fixed

**Found by** one failure of `TestCopiedClusterStopsWithoutDiscardingEitherDisk` under the race detector on a busy machine.

**Symptom.** When a copy met its original, the earlier process stopped too. No disk was changed.

**Cause.** The responder compared the caller's uptime at the sending with its own at the arrival, so a slow request made the caller look younger.

**Fix.** The response has the responder's uptime, and the caller stops only if it is still younger. Otherwise the next verification decides.

**Cost.** The response has a new field. After a slow request, the copy can run until the next verification.

**Test.** `TestDelayedVerificationDoesNotStopTheEarlierProcess`.
