# A recorded label keeps a copy that matches no collected value

Status: open

**Found by** the developers, in the code.

**Symptom.** After a `complete` erasure, a label keeps the part of a value that a current, changed or deleted rule has copied, or a value whose rows have expired.
If no current rule names the source, it also keeps a short number, or a value inside a longer capture.

**Cause.** A recorded sample does not say from which field a label comes. An erasure knows only the present rules, and the values that rows still have.

**Attempts.** Masking substrings and captures [destroyed unrelated labels](erasure-masks-unrelated-recorded-labels.md). Reporting each unmasked value of a copied label
[made ordinary erasures incomplete](default-label-makes-erasure-incomplete.md). Both were removed. Applying the expression of a current `label_replace` to the collected values
would identify its parts, and has not been tried.

**Test.** `TestRecordedLabelThatEqualsNoCollectedValueIsMaskedOrReported`, an expected failure.
