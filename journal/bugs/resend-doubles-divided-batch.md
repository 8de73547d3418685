# A resend doubled the surviving lines of a batch that a merge had divided

Status: fixed

**Found by** a model, from an independent model tester's lead. It is reproduced with a real merge in a Go test, and not on processes, whose outputs have 128 MiB.

**Symptom.** One output of a merge is lost. The resend of log lines with times in milliseconds stores those in the neighboring output again.

**Cause.** If only some rows of one origin and 5 s were found, they counted as [another batch's](resend-matches-rows-of-another-batch.md). But an output can end inside a large service, whose blocks are divided by time.

**Fix.** If a lost and a surviving output of one merge meet in their service, found rows count if they are a prefix or a suffix of that group with all rows of two different times.
At first any lost part of those times sufficed. An independent model tester then lost the health checks that a concurrent batch repeats (`equal_prefix_is_not_resent`).
A part that was restored, that a recovery has dropped, or whose neighbor was merged again, shows no division, so its resend doubles those lines as in 0.5.0.

**Why one time stays** (`resend_doubles_one_time_of_divided_batch`). The lines of the first or last time are the same data as those that the sender's neighboring batch repeats, and a merged row has no batch identity.
Counting them would lose that batch's lines. A merge cannot avoid the division either, since it copies blocks that hold all origins of a service.

**Cost.** None in speed or format. The parts of a manifest file get one epoch when one of them is lost. If two of those meet in a service, equal lines of a concurrent batch of the same origin at two such times count as the batch's own.

**Test.** `TestRowsOfABatchThatAMergeHasDividedAreFoundBesideALostOutput` failed without the fix, and `TestLinesThatNeighboringBatchesRepeatDoNotCountAsStored` is its opposite. `TestLinesThatAConcurrentBatchRepeatsDoNotCountAsStored` failed with the first form. `TestFirstTimeOfADividedBatchIsFoundBesideALostOutput` is expected to fail.

**Fix.** Since 0.7.0, [rows are no longer compared](../identity-decides-duplicates.md).
