# LogQL grouped by a log attribute that it had not read

Status: fixed

**Found by** an independent model tester.

**Symptom.** `avg by (route) (avg_over_time(...))` returned one series without labels if `route` was a log attribute.

**Cause.** A series has structured metadata only if the query names it, and only the range aggregation and a distributive parent counted as
the query.

**Fix.** `listOuterNames` collects the labels of every enclosing `by`, `on`, `group_left`, `group_right` and `label_replace`, and the task
carries them. The rule starts at cluster version 4.

**Test.** `TestScripts/labels.txt`; `version030.txt` has the results until the upgrade is finalized, and passes on release 0.3.0.
