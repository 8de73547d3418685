# The records that had arrived were a cause

Status: fixed

**Found by** an independent model tester (`investigation_late_subset_is_cause`).

**Symptom.** Healthy services were a cause at up to 0.99 while their faster hosts, one series of a counter, or their spans in a surge were late.

**Cause.** Coverage guarded absences, but not shares, means or denominators.

**Fix.** In uncovered cells, a symptom of spans loses what the usual levels of the hosts that have delivered account for, and one of metrics must hold if
its lagging series go on as usual. Error logs take their demand from counters or informational logs while spans are late. The time of the newest record was
no bound for late series, so the covered time is used. The rollups sum the hosts of a metric, so late hosts in metrics remain unguarded, and so does a
surge with late spans and no other measure of demand.

**Cost.** A real fault that late hosts or series can account for is found only once their records arrive.

**Test.** `TestTheHostsThatHaveDeliveredAreComparedWithThemselves`, `TestALateSeriesOfACounterIsNoCause`,
`TestErrorLogsAreComparedWithADemandThatIsNotLate`.
