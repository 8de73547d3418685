# Repeated compactions prevented every restore point

Status: fixed

**Found by** an independent model tester.

**Symptom.** Back-to-back `admin compact` kept a healthy new cluster without a backup for 5 minutes.

**Cause.** Each compaction replaced the pending point before its flushes had ended. Before a cluster's first backup, the replacement also restarted its delays.

**Fix.** A compaction leaves an overdue or urgent point in place, and a replacement inherits the time at which the first point was due. Such a compaction
does not merge parts across the point.

**Cost.** A compaction beside an overdue restore point leaves the parts on its two sides unmerged.

**Test.** `TestRepeatedCompactionsDoNotReplaceAnOverduePoint`.
