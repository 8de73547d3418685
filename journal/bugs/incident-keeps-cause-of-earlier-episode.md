# A second episode erased the first cause, or kept it

Status: fixed

Found by an independent model tester.

**Symptom.** The second report deleted the first cause from the export. After a person had added a report, the rolled-back release stayed
the likely cause. A second hold extended only the first snapshot.

**Cause.** An incident had one set of findings, which was replaced by rank, and one held snapshot.

**Fix.** Findings are kept for each episode and cause, and the later episode's are shown. A confirmed cause annotates no later episode. A
hold applies to the shown report, and extends earlier holds without shortening any. If that report's snapshot has expired, it extends the
earlier hold and says so.

**Cost.** Each held snapshot counts for `max_held_snapshots`. A new episode has no cause in its notification until its own investigation,
which can be 30 s later.

**Test.** `TestEachEpisodeKeepsItsCause` and `checkHoldsOfTwoReports`.
