# Large alerting rules took the memory of the later rules of their group

Status: fixed

Found by an independent model tester, before the release of 0.6.0.

**Symptom.** After two rules that matched 20,000 hosts, a recording rule failed. After six, a single alert was replaced by an overflow alert,
without the labels that route it.

**Cause.** Each alerting rule could take seven eighths of the remaining memory, including what later rules already used.

**Fix.** `getAlertLimitBytes` subtracts the previous sizes of the later rules, and a fixed eighth of the limit. Beyond that, a rule gets a
sixteenth of what remains, which keeps small rules whole.

**Cost.** While alerts fill a group, its other rules can grow only by that eighth. Evaluating the group twice to learn their sizes was
rejected, because it doubles the queries during an outage.

**Test.** `TestLargeAlertingRulesLeaveMemoryToLaterRules`.
