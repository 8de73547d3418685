# LogQL's division by zero differed from Loki's

Status: fixed

**Found by** an independent model tester.

**Symptom.** `x / 0` was `+Inf`. Loki's `MergeBinOp` gives NaN, so an alert on `errors / total > 0.05` fired here and not in Loki.

**Cause.** Binary operators run in Prometheus's engine.

**Fix.** A function turns each zero of a divisor into NaN. `x % 0` was NaN already.

**Cost.** It changes a difference that 0.3.0 documented.

**Test.** `TestScripts` (`metrics.txt`).
