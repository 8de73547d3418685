# Symptoms in raw records were searched in the last hour only

Status: fixed

**Found by** an independent model tester (`investigation_raw_reads_end_after_an_hour`).

**Symptom.** Declines that had gone on for 50 to 180 minutes, and a backlog early in a long window, gave `no_anomaly`.

**Cause.** Each read of rows had a fixed lookback, and the rest counted as healthy.

**Fix.** If the first search finds no cause and has left such time unread, a second one reads 26 hours: all records up to 20 million, and otherwise the end
of each cell. Declines are probed at growing ages, and queue delay in each hour of the window. Hours beyond 256 for all consumers are an omission. A
healthy request with a `symptom`, or in a small tenant with declines, searches twice. With `service`, these reads still end at 26 hours instead of 8 days.

**Cost.** Such a request without a cause searches twice, the second time over 26 hours of rows; not measured.

**Test.** `TestOldDeclinesAreFound`, `TestTheHistoryOfABusySourceIsSampledInEachCell`, `TestABacklogEarlyInALongWindowIsFound`.
