# A log template kept some words of a masked value

Status: fixed

**Found by** the developers, by reading.

**Symptom.** A template ends after 12 words, and a quoted message after its first line. If that cuts a value of several words, a report keeps the first
ones.

**Cause.** No truncation mark follows them, so the search does not take them for a prefix.

**Fix.** An erasure collects, like a value, the old template of a masked row that has a word which the masked body lacks, and the first line of each value.
A redaction rule scans no stored row. So a report's templates, which its filters and groups name, count as truncated if they have no room for another word, and lose the last words that a pattern
can continue after a space. Taking the end of every text for a truncation would mask any last word with which some value starts.

**Cost.** Under a pattern of several words, a full template can lose last words that were no value. A template that no filter or group of its report names, or one that ends at a line break, is not examined.

**Test.** `TestErasureCollectsATemplateThatHasCutItsValue`, and for a rule `TestRuleMasksTheWordsOfAValueThatATemplateHasCut`, which failed without the fix.
