# Files that a restarted node had not verified were not reported

Status: fixed

Found by a model, in a review of the documents. A node was ready after a 2 s sample, and the status said nothing of the
rest. Truncation and EIO had no test at the start.

**Cause.** Only a metric had the unverified bytes.

**Fix.** The status has the warning `copy_unverified` until the pass ends. Those files do not count as under-replicated:
a restart makes no file more likely to be corrupt, and a disk of 20 TB would hold up a rolling restart for a day.
Corruption that no read or scrub has found yet, together with the loss of the other copy, still loses the part; two
copies cannot prevent that.

**Test.** `TestDamagedCopiesAndObjectsDoNotCount`; the cases `truncated` and `unreadable` of
`TestReconcileReportsMissingAndCorruptCopies`, which passed without a change.
