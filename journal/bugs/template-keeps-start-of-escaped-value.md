# A log template keeps the first words of a value with a JSON escape

Status: open

**Found by** an independent model tester.

**Symptom.** Under a rule that was added after the rows, a report kept `Asha D` of `Asha D\u00e9vi Rao`.

**Cause.** The template ends at the escape, inside a word of the value, and only whole words of a match are compared with it.

**Attempt.** Comparing words instead of bytes fixed [other separators and placeholders](template-keeps-words-of-value.md), but not this case.

**Cost.** None: no fix was made.

**Test.** `TestRuleMasksATemplateThatHasCutAnEscapedValue`, an expected failure.
