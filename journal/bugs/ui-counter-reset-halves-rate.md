# A chart dipped when one of several counters was reset

Status: fixed

**Found by** an independent model tester, as a lead.

**Symptom.** Two counters of 10/s were drawn as 14/s and then 10/s around the reset of one.

**Cause.** The chart subtracts the maxima of successive steps, and omitted a stream whose difference was negative. The maximum of the step with the reset is also not its last value.

**Fix.** It also reads the minima. A decrease by over half is a reset to 0, and a step with points on both sides of it shares one rate with the next. At the first or last step of a stream that rate is unknown, and
the line has a gap. The aggregate `increase` was not used, because it sends every point and needs `finalize-upgrade`.

**Cost.** Up to three more aggregates in the query. A smaller decrease, which can be clock skew, still adds nothing, and a counter that regains its value within a step counts only the excess.

**Test.** `TestCounterChartKeepsItsRateAcrossAReset`, in a browser on real processes, seen failing.
