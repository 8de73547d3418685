# Log bodies that a merge of 0.2.0 replaced (open)

Status: limit

**Found by** an independent model tester, from the journal.

**Symptom.** The merge code of 0.2.0, run on a block of string bodies followed by one whose selected rows have only structured bodies, gave the lines
of service a the bodies of service b. Later releases return them as stored.

**Cause.** See [the merge bug](../full-load-ingest.md#a-bug-found-on-the-way), which 0.3.0 fixed for new merges.

**Fix.** None is possible. The output has no copy of the original text, and the inputs are deleted minutes after the merge. Only `template`, which is
computed at ingest, is still that of the original line. A line whose body does not fit its template is affected, but a swap between lines of one
template leaves no trace, so withholding mismatches would not make the rest right.

**Cost.** None.

**Tests.** `TestBodiesThatRelease020ReplacedAreRestored`, an expected failure, reads a part that 0.2.0 wrote.
