# An alert that outlasted its inhibition does not page in a catch-up

Status: open

**Found by** a developer, with a control for the [opposite bug](catch-up-pages-inhibited-alert.md).

**Symptom.** A source fires from -10 to 30 s. Six targets in other groups start between 10 and 35 s, and end at 82 s. One host is late from 0 to 90 s. In two runs, 10 of 12 never paged; with 0.5.0, 3 of 6. Without the late host, all page. With all rules in one group, 1 of 18 did not.

**Cause**, from the code. The target's firing can be posted before the source's resolution. Its start is older than `group_wait`, so Alertmanager flushes it at once, while it is inhibited. Its resolution follows a second later,
long before the next flush.

**Attempts.** None of its own. Groups catch up independently, so no order within one delivery fixes it. The opposite bug's file has an untried design for both.

**Test.** `TestKnownBugTargetThatOutlastsItsSourceStaysInhibited`, an expected failure, forces that order in one group.
