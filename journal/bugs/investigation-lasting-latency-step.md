# A moderate step of the latency fades as it lasts

Status: open

- **Found by** an independent model tester (`investigation_lasting_latency_step`). 0.5.0 has it too.
- **Symptom.** After a steady hour at 200 ms, every request took 1.6 or 1.8 times as long. That was a cause after 5 minutes, and `no_anomaly` after 20. With 15 minutes of history, it was never a cause. Twice the latency always is one.
- **Cause.** The prior variance of drift grows with the length of a shift relative to its history, also for a step. The evidence fell from 13 to 6.
- **Attempts.** All limit the time in which a step can have drifted.
  - To 3 minutes, if the onset is known within a minute, or to the length of the onset's cells: both left the case as it was, because an onset 20 minutes ago lies in cells of 5 minutes and more.
  - To 3 minutes for every shift that is not gradual: the case was found, and the false causes of 440 small and 16 large healthy fleets were unchanged. It was not kept. A drift inside a cell of an hour is
    not gradual either, and would have lost nearly all of its prior; that was not measured.
- **Test.** `TestKnownBugAModerateLatencyStepFadesAsItLasts` is the expected failure.
- **Cost.** None: nothing was changed.
