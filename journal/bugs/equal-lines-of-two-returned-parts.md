# One resent row removed its equal from each of two returned parts

Status: fixed

**Found by** independent model testers (`equal_lines_in_two_lost_parts`, `return_beside_equal_lines`), in the fix of [the return of an accepted loss](accepted-loss-returns-after-resend.md).

**Symptom.** Two batches in two lost parts had 5 equal lines of one second each. Only the second was resent. After both objects had returned, 5 of the 10 lines existed.
One masked resend also removed the different lines of two parts.

**Cause.** Each block of each returned part was compared with all resent rows.

**Fix.** A comparison skips the resent rows that earlier ones have used. While an absent part overlaps the returned one, their hashes are in an object, which the catalog lists with the same command as the return.
That command fails if it has missed such an object. Parts of which one can have the resends of the other share no count, because their equal rows are one record.
A used row that an erasure has masked since has another hash. A tester lost lines that way, so a returned row with a used hash that is no longer found first skips as many masked matches.
If the object is lost, the other part stays omitted, and returns whole once the operator accepts duplicates.

**Failed attempts.** Hashes in the planner's memory were lost at a restart. Hashes without the tenant doubled the resends of another tenant. Hashes of the removed rows, instead of the resent ones, missed matches by masks.

**Rejected.** Keeping the equal rows while another absent part overlaps them doubles them if both batches are resent. Omitting the second part after each change of the planner would mostly hit parts without equal lines.

**Remaining.** A [restore](restore-forgets-order-of-resends.md) drops the hashes. If a rule had masked the resent row, and an erasure masks it again between two returns, no row has its hash, and it is used twice
(`erased_masked_resend_is_used_twice`). The hashes of the removed rows had that case right, but lost different lines under one masked resend, which needs no erasure. Keeping both kinds was not built.

**Cost.** A field of the checkpoint and three of `Absence`, in cluster version 6. The object has 8 bytes for each used row, which a comparison holds outside the memory budget.
Like a batch index, it keeps hashes of rows that are erased later.

**Test.** `TestResentRowReplacesARowOfOnlyOnePart`, its form `AcrossARestart`, `TestMaskedResendReplacesARowOfOnlyOnePart`, `TestResentRowThatIsMaskedBetweenTwoReturnsIsUsedOnce` and `TestEqualRowsOfAnotherTenantUseUpNoResend` failed without their fixes.
`TestLostResendIsRemovedLikeItsLostOriginal` is the opposite. `TestPartStaysOmittedWithoutTheHashesOfAnEarlierReturn` has the lost object.
`TestMaskedResendThatIsMaskedAgainBetweenTwoReturnsIsUsedOnce` is expected to fail.

**Fix.** Since 0.7.0, [rows are no longer compared](../identity-decides-duplicates.md).
