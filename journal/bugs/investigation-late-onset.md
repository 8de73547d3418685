# The onset of old, sparse failures is late

Status: fixed

**Found by** an independent model tester.

**Symptom.** 40% of one request per second had failed for 46 minutes, and the onset was stated to the second, 97 s late. Of 40 generated
cases, 3 are over 30 s late.

**Cause.** With a separate baseline, which the refinement of an onset also has, the scan scores each onset by the cells after it alone. Leaving out the first
cells then costs almost nothing, and gains if they are a little better by chance.

**Fix.** The onset is dated to the cell that fits a step best. Of 60 generated cases, 9 were over 20 s late, and none with that cell.

**Failed attempt.** Moving the cells of the shift itself diluted ramps. Of 483 generated cases, two got a further, false cause, and one lost a true one.

**Test.** `TestTheOnsetOfOldSparseFailuresIncludesItsWeakerCells`, seen failing.

**Cost.** None.
