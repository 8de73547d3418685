# A merge of large records exceeded the budget

Status: fixed

**Found by** an independent model tester.

**Symptom.** 120 flushes with one attribute of 66 MB each took a merge worker above 7 GB, with a budget of 6 GiB.

**Cause.** A merge holds a decoded block of each input, and reserved 4 MiB for it.

**Fix.** A merge reserves the real size of each block before decoding it. If that exceeds 12% of the budget in total, or the memory is in use, the
input waits for a further pass, which has outputs of its own. Nothing fails or is repeated, and no planner state is needed. If not even one block
fits beside other merges, the task runs again alone. A rewrite also limits the indexes of its inputs. A merge of small parts that yields no fewer
parts marks them with level 255, because it would otherwise repeat for ever.

**Cost.** More, smaller outputs when blocks are large or nodes small, which one more merge combines. Parts of level 255 stay small.

**Tests.** `TestMergeOfLargeRecordsTakesSeveralPasses`, `TestMergeKeepsTheRowsOfDeferredInputs`, `TestMergeWithABlockAboveTheFreeMemoryRunsAlone`,
`TestSmallPartsThatCannotBeCombinedAreNotMergedAgain`.
