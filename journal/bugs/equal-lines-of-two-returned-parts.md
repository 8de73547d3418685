# One resent row removed its equal from each of two returned parts

Status: open

**Found by** an independent model tester (`equal_lines_in_two_lost_parts`), in the fix of [the return of an accepted loss](accepted-loss-returns-after-resend.md).

**Symptom.** Two batches in two lost parts had 5 equal lines of one second each. Only the second was resent. After both objects had returned, 5 of the 10 lines existed.

**Cause.** Each block of each returned part was compared with all resent rows.

**Fix.** The planner keeps the hashes of the removed rows while an absent part overlaps their times. A later comparison removes only the matches beyond those.
Parts of which one can have the resends of the other share no count, because their equal rows are one record.
At first the hashes lacked the tenant, so that equal rows of another tenant doubled a resend. A second tester found that.

**Remaining.** The hashes are only in the planner's memory, so a restart or a new planner between two returns repeats the loss (`equal_lines_of_two_returned_parts`).
So does a backup and restore of parts that already have resends, which erases the order of their epochs.
The hashes are too large for the catalog. An object for them, or a rewrite of the resent parts instead of the returned one, was not built.

**Rejected.** Keeping the equal rows while another absent part overlaps them doubles them if both batches are resent.

**Cost.** 8 bytes of the planner's memory for each removed row, outside the memory budget.

**Test.** `TestResentRowReplacesARowOfOnlyOnePart` and `TestEqualRowsOfAnotherTenantUseUpNoResend` failed without their fixes. `TestLostResendIsRemovedLikeItsLostOriginal` is its opposite. `TestResentRowReplacesARowOfOnlyOnePartAcrossARestart` is expected to fail.
