# `json` extracted nothing from a truncated line

Status: fixed

**Found by** an independent model tester (`logql_differs_on_real_lines`).

**Symptom.** `| json | status="500"` omitted lines with a later `NaN`, color code or truncation. `max_over_time(… unwrap x) by (x)` had one series.

**Cause.** The parser needed a valid object, and the unwrapped label was always dropped.

**Fix.** From cluster version 6, the values before the first error are extracted, and `by` keeps its labels. Letting the JSON library continue past the error gave a nested key the wrong name,
and other results under a projection.

**Cost.** From cluster version 6, such queries return more lines and series than in 0.5.0.

**Test.** `testdata/sent_labels.txt`, `TestProjectionKeepsPipelineResults`.
