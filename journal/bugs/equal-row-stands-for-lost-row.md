# An equal row of another batch stood for a lost row

Status: fixed

**Found by** an independent model tester.

**Symptom.** A sender logged one line twice in a second, in two batches. A recovery lost the part of the second. Its resend was a `duplicate` without a rejection, and one of two rows existed.

**Cause.** If the index had the batch's key, any equal stored row counted as the batch's own.

**Fix.** Where a part of the batch's times is lost, found rows that do not identify the batch are reported as rejected, with the message that they can be missing.

**Why they are not stored.** A merged row has no batch identity. One stored row and two keys are the same state whichever batch was lost, so storing the row would double it for the other.

**Cost.** The resend of a surviving batch with one coarse time and under four different lines reports its records as rejected, if a part of its times is lost.

**Test.** `TestRepeatableLineBesideALostPartIsReportedAsRejected`, which failed without the fix.
