# The repeat of an incomplete erasure was complete

Status: limit

**Found by** an independent model tester.

**Symptom.** An erasure masked the rows, and was `incomplete` for a label that a rule had derived. Its repeat was `complete`, and the label stayed. A lost response was enough: `admin erase` then starts a second erasure, and follows only that.

**Cause.** The repeat finds masked rows, so it has no value to search for, and it knew nothing of the first one's result.

**Fix.** An erasure that has left a label, or has exceeded a limit on values, keeps a digest of its rules. So does one that is canceled before it has searched the labels that rules derive, a gap that another tester found. A later one with that digest and some of its masked rows is `incomplete`, and names it.
A repeat that overlaps the first [waits for it](repeat-ends-before-cancel.md). The digest has 16 bits, so that it reveals no value.

**Why the rest stays.** The values and the key are deleted. So nothing tells whether other rules select the same values, or whether the copies have been erased since.
Reporting every later erasure of those rows would make all of them `incomplete` for ever, which is [a bug](canceled-erasure-makes-others-incomplete.md) after a cancel.

**Cost.** The repeat stays `incomplete` after the operator has erased the copies, and after such a cancel even if there are none. One of 65,536 erasures with other rules is `incomplete` too. Erasures from before `finalize-upgrade` have no digest.

**Test.** `TestRepeatNamesTheErasureThatHasLeftCopies`, and on real processes `TestErasureMasksOrReportsTheLabelsThatRulesHaveRenamed`, which failed without the fix, and `TestRepeatNamesAnErasureThatWasCanceledBeforeItsScanOfLabels`. `TestRepeatWithOtherRulesNamesTheErasureThatHasLeftCopies` and, for the cost, `TestRepeatIsCompleteOnceTheKeptLabelIsErased` are expected failures.
