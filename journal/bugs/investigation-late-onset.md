# The onset of old, sparse failures is late

Status: open

**Found by** an independent model tester.

**Symptom.** 40% of one request per second had failed for 46 minutes, and the onset was stated to the second, 97 s late. Of 40 generated
cases, 3 are over 30 s late.

**Cause.** Not examined.

**Attempts.** None yet.

**Test.** `TestKnownBugTheOnsetOfOldFailuresIsLate` is the expected failure.
