# Alerts of one rule inhibit each other in a replay

Status: fixed

**Found by** an independent model tester. It is a regression by 8f0e6b65.

**Symptom.** One rule takes its `severity` from a label, and critical alerts inhibit warnings. With one host 100 s late, 16 of 20 warnings were not notified, although the critical alert had not overlapped them.
The parent commit lost none of 20, and so did two separate rules.

**Cause.** `chooseReplayStep` posts all consecutive episodes of one rule together, whatever their labels.

**Attempts.** None was run. 8f0e6b65 is kept, because without it [a shared notification](catch-up-divides-notification-group.md) lost more pages. Comparing the labels that the rule sets, too, is untried.

**Cost.** No fix was made. Keeping 8f0e6b65 costs these pages.

**Test.** `TestKnownBugAlertsOfOneRuleInhibitEachOther`, an expected failure.

**0.7.0** [deletes the replay](../alerts-without-replay.md). A catch-up can still page once more than Prometheus would, which is now the documented rule.
