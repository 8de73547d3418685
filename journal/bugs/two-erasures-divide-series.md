# Two erasures divide a series between their masks

Status: open

**Found by** an independent model tester.

**Symptom.** After a lost response of `admin erase`, two equal erasures ran at once. The parts of one series had alternating masks, so a sum counted it twice for 5 minutes at each border, and a rate fell to 0.85.

**Cause.** The mask of a label has a hash under the key of its erasure, and nothing ordered their scans.

**Attempt.** An erasure now scans only after an earlier one with the same rules and all of its rows has masked those. That fixes the retry.
At first any shared row made it wait, and an independent model tester found that a wider erasure then masked nothing while a node was down.
It fails for a repeat after a cancel during the scan, whose key is deleted, and for concurrent erasures that select one label with different rules or a wider scope. Ordering all erasures would hold each behind any that is stuck.
A key that outlasts its erasure would let a guess be tested against the mask. A redaction rule for the label avoids both, because erasures then use its mask.

An independent model tester retried a request to the API with a relative `end`. That has a wider scope, so it does not wait, and it divided a series in 5 of 6 runs. The command line resolves the time once, and kept one mask.

**Cost.** A repeat waits in `masking_rows` while the first is stuck there. Erasures from before `finalize-upgrade` are not ordered.

**Test.** `TestOnlyTheLaterOfTwoEqualErasuresWaitsForAScan`, which failed without the change, and `TestRepeatEndsOnlyAfterTheFirstErasureHasMaskedItsCopies`. `TestTwoErasuresGiveALabelOneMask` is an expected failure.
