# `irate` spikes when a process replaces another within one export interval

Status: open

**Found by** an independent model tester, as a lead: 68 for a true 10.

**Symptom.** Two OTLP processes have the same labels, and the second starts before the last export of the first, but first exports after it. `irate` at that export is too high. `rate` and `increase` have the right total.

**Cause.** Their samples do not alternate, so they are one series with a reset. `irate` divides the new value, which took a whole interval, by the shorter time since the old process's last sample.
Prometheus gives the same for these samples.

**Fix.** Not attempted in code. Times and values are those of an ordinary restart; only the start time shows the overlap. No query reads the start times of cumulative OTLP points. Separating streams by them
would also give a rolling release the differing label for the whole range of a query.

**Cost.** None: no fix was made.

**Test.** `TestInstantRateOfOverlappingProcesses`, expected to fail.
