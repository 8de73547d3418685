# A stored rule file that no longer parsed resolved its alerts

Status: fixed

Found by an independent model tester, by reading.

**Symptom.** A file that another release had accepted was only logged. Its groups counted as deleted. A panic in the parser, or in the wait
for inputs, would have recurred after each restart.

**Cause.** `getRuleSets` gave such a file no groups, and these loops had no recovery.

**Fix.** Its groups keep their state and repeat their alerts, and the list of rules has the file's error. Parsing, `runner.advance` and the
annotation of alerts turn a panic into an error.

**Cost.** Records do not name their file, so while a tenant has an invalid one, a group that was deleted without an owner keeps its alerts
too.

**Test.** `TestGroupOfAnInvalidFileIsNotEnded`.
