# The check for stalled instances refused investigations of churning fleets

Status: fixed

**Found by** a model, with a stress check.

**Symptom.** With 50,000 short-lived pods, 1,530 of 2,191 concurrent investigations got 429, and 0.3.0 answered all of 9,164.

**Cause.** For each stopped instance, the check summed the cells of all instances again, while it held the memory of their rollups.

**Fix.** The cells are summed once for each version.

**Test.** `TestStallCheckAddsABoundedNumberOfCellsForEachInstance` counts the cells that the check adds.
