# A log template can keep some words of a masked value

Status: open

**Found by** the developers, by reading.

**Symptom.** A template ends after 12 words, and a quoted message after its first line. If that cuts a value of several words, a report keeps the first
ones.

**Cause.** No truncation mark follows them, so the search does not take them for a prefix.

**Fix.** An erasure collects, like a value, the old template of a masked row that has a word which the masked body lacks, and the first line of each value.
A redaction rule scans no stored row, so a new report on older rows still has those words. The end of every text could count as a truncation, but that would
mask any last word with which some value starts.

**Test.** `TestErasureCollectsATemplateThatHasCutItsValue`; for a rule, `TestValueThatATemplateHasCutIsMasked`, an expected failure.
