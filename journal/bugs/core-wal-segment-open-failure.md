# A failed open of a segment lost all later batches

Status: fixed

Found by an independent model tester. With a full disk and no free descriptor for 3 s, every node discarded its state at
its next restart.

**Cause.** The writer renamed a spare segment, failed to open it, and continued in the previous one. Recovery ends the
log at the newest name.

**Fix.** Once a spare is renamed, the writer must continue in it. Recovery deletes a file without a first batch if the
previous segment has that batch, so the logs of 0.3.0 open whole.

**Test.** `TestFailedOpenOfARenamedSpareLosesNoRecord`, `TestUnusedSegmentFileIsIgnored`.
