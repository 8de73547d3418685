# `irate` spikes when a process replaces another within one export interval

Status: open

**Found by** an independent model tester, as a lead: 68 for a true 10.

**Symptom.** Two OTLP processes have the same labels, and the second starts before the last export of the first, but first exports after it. `irate` at that export is too high. `rate` and `increase` have the right total.

**Cause.** Their samples do not alternate, so they are one series with a reset. `irate` divides the new value, which took a whole interval, by the shorter time since the old process's last sample.
Prometheus gives the same for these samples.

**Attempt.** `findConcurrentPairs` took two streams for concurrent if the second's first sample follows the first's last by under three quarters of an interval. The spike went, but the ended process then counted beside the new one:
30 s after that sample, `sum(irate(m[5m]))` was 20 for a true 10, and `count(m)` was still 2 after 110 s. One wrong sample became minutes of them, and `TestNewStreamIsDistinctBeforeTheOtherIsDue` and
`TestUndecidedStreamIsSeparateOnlyForACounter` failed. It was undone. Separating by start times would have the same effect.

**Not built.** `irate` could divide by the time since the new process's start, which alone tells an overlap from a restart with a shorter export interval. No query reads the start times of cumulative OTLP points,
a series that has them leaves the streamed evaluation, and the result would differ from that of Prometheus.

**Cost.** None: no fix was made.

**Test.** `TestInstantRateOfOverlappingProcesses`, expected to fail.
