# A log template kept some words of a masked value

Status: limit

**Found by** the developers, by reading.

**Symptom.** A template ends after 12 words, and a quoted message after its first line. If that cuts a value of several words, a report keeps the first
ones.

**Cause.** No truncation mark follows them, so the search does not take them for a prefix.

**Fix.** An erasure collects, like a value, the old template of a masked row that has a word which the masked body lacks, and the first line of each value.
A redaction rule scans no stored row. So a full template of a report, which its filters and groups name, loses its last words if they start a match in a line that the report quotes.
Words are compared without their separators and variables, because comparing bytes left `Asha Devi` of `Asha Devi, Rao`, as an independent model tester found.

**Failed attempt.** Masking the last words that a pattern could continue masked whole templates and their evidence under `.*password.*`, which matched no row. An independent model tester found that before the release.

**Cost.** None. A template stays if it ends at a line break, or if its report quotes no line with the value.

**Test.** `TestErasureCollectsATemplateThatHasCutItsValue`, and for a rule `TestRuleMasksTheWordsOfAValueThatATemplateHasCut` and `TestRuleMasksACutValueWhoseTemplateHasOtherSeparatorsOrAPlaceholder`, which failed without the fix.
`TestCutValueOfATemplateWithoutAQuotedLineIsMasked` is an expected failure.
