# Old events have the time of their cell

Status: fixed

**Found by** an independent model tester (`report_dates_onset_by_cell`).

**Symptom.** After 33 minutes, a timeline had "shop fails requests" 440 s before the release that caused it. With 2 minutes of history, the onset was up to
190 s late, and the release could be absent. A stop of telemetry was dated 200 s early.

**Cause.** `refineOnsets` read shorter cells only for each candidate's symptom. Other events and silences printed the start of a 5-minute cell to the second.
A service whose records began in such a cell had its healthy time and its release in that one cell.

**Fix.** `dateReport` refines each onset that the first three causes or the summary print, and moves an effect that chance has dated before its cause. Any other
onset or end in a long cell is printed as an interval. If degradation starts in the first long cells of a service, those are divided and examined again.
The accuracy suites now compare onsets and request counts with the generator's.

**Test.** `TestEventsAreDatedToSecondsAtAnyAge`, which was an expected failure, and `TestAStopOfTelemetryIsDatedToSecondsAtAnyAge`.

**Cost.** Up to about ten more reads of one service's rollups for each cause that is over 10 minutes old.
