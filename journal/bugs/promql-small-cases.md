# PromQL differed from Prometheus in small cases

Status: fixed

**Found by** an independent model tester, except the last three, which differential tests and a review of the translator
found.

**Symptom.** Listings without `match[]` omitted the labels of `target_info`, and all listings widened their range.
`sort_desc(x) or vector(0)` lost its order. The attribute `_a` with the value 1e-7 became `_a="1e-07"` instead of
`key_a="1e-7"`. `limitk` ignored the order of a sorted input below an operator. `{job="a"}` and `info(x,
{__name__=~".+_info"})` missed `target_info`. The keys of OTLP exemplars were translated.

**Cause.** Each was a rule of our own beside Prometheus's.

**Fix.** Values are formatted by the Collector's `AsString`, and keys by Prometheus's default options. A selector that
accepts `target_info` also scans it. In an evaluation of one step, only the operations that use map order are sorted.
Listings use their exact range. New labels start at cluster version 4.

A selector without a metric name costs a second scan. A listing of a moving range reads the blocks at its ends again,
and one of label values without `match[]` reads all resources.

**Test.** `TestListingsAgreeWithPrometheus`, `TestRandomQueriesAgreeWithPrometheus`.
