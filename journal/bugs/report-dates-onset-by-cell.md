# Old events have the time of their cell

Status: open

**Found by** an independent model tester (`report_dates_onset_by_cell`).

**Symptom.** After 33 minutes, a timeline has "shop fails requests" 440 s before the release that caused it. With 2 minutes of history, the onset is up to
190 s late, and the release can be absent. A stop of telemetry is dated 200 s early.

**Cause.** `refineOnsets` reads shorter cells only for each candidate's symptom. Other events and silences print the start of a 5-minute cell to the second.
The late onset with a short history is undiagnosed.

**Fix.** Not attempted. Each printed time must be refined, or printed as an interval.

**Test.** `TestKnownBugEventsAreDatedByTheirCell`, an expected failure, for the caller's event only.
