# The template of a LogQL rule ran its query as PromQL

Status: fixed

**Found by** an independent model tester (`public_reports_0_5_0`).

**Symptom.** `query` gave nothing, or the count of the samples of `ALERTS`.

**Cause.** Templates always used PromQL.

**Fix.** In a LogQL rule, a text that is a metric query of LogQL runs as that. Any other still runs as PromQL.

**Cost.** In a log rule's template, a text that is valid in both languages now runs as LogQL.

**Test.** `TestLateDataResolvesNoAlert`.
