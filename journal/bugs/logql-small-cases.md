# LogQL differed from Loki in seven small cases

Status: fixed

**Found by** an independent model tester.

**Symptom.** `stddev_over_time` of values near 4e9 was 0. `logfmt` kept the last of two equal keys. Lines with parser errors could not be
counted. `| trace_id="none"` got 400. A line filter missed array bodies. `label_format` could not swap labels. `a, b or c` was
`(a and b) or c`.

**Cause.** Squares were rounded before the subtraction; the line filter used the native rule for arrays; the others did not follow Loki's
grammar and stages.

**Fix.** `exact.ComputeVariance` rounds once. `kernel.Condition.MatchesTextForm` makes a pushed-down filter see the text of the line. The
others follow Loki. All start at cluster version 4.

**Test.** `TestScripts/labels.txt`.
