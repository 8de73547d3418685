# A merge can exceed a small memory budget

Status: open

Known from the documents (`merge_exceeds_memory`).

**Symptom.** Below 6 GiB of `node.memory_bytes`, one merge can need more than the share of all merges.

**Cause.** The sizes of a task and of its outputs do not depend on the budget. A reservation above the share is cut to it, and the merge runs alone.

**Fix.** Not attempted. It needs smaller tasks and outputs for a worker with a small budget.

**Test.** `TestKnownBugAMergeNeedsMoreThanASmallBudget`, an expected failure. It checks the merge's estimate, not its measured memory.
