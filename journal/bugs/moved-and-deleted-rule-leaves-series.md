# A moved and then deleted recording rule leaves no stale marker

Status: open

**Found by** an independent model tester. c63d9e17 has it too, and 0.5.0 was not run.

**Symptom.** A group with an interval of 2 s was renamed, and its file deleted 0.5 to 1.5 s later. In 6 of 18 tenants, an instant query still returned the last sample 40 s later. With 2 s or more between the edits, none did.

**Cause.** `endRule` omits the markers of the series that `listMovedSeries` returns. The new group is deleted before its first evaluation, so it has no samples to end.

**Attempts.** None was run. The old group could keep those series until the new one has evaluated its rule, as it keeps moved alerts.

**Cost.** None: no fix was made.

**Test.** `TestKnownBugMovedAndDeletedRuleLeavesNoStaleMarker`, an expected failure.
