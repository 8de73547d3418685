# One empty cell made a loss of requests a stop of telemetry

Status: fixed

**Found by** the accuracy case `families/sudden_loss/7001`.

**Symptom.** An entry service lost 88% of its sampled requests. It and six others "had stopped sending telemetry", and a callee was the cause.

**Cause.** A loss without logs or counters was a silence if its last cell of 10 s had no request. At 0.05 spans a second, most cells have none.

**Fix.** `endsInSilence` asks whether the empty cells are beyond chance at the remaining rate.

**Test.** `TestAnEmptyLastCellIsNoStopOfTelemetry`.

**Cost.** None.
