# A redaction rule masks the last words of an unrelated template

Status: open

**Found by** an independent model tester.

**Symptom.** Under `token=\w+`, a report had `... has refused the [REDACTED]` for a line without a match, also in the filter of its evidence. 0.5.0 kept the template.

**Cause.** To find [values that a template has cut](template-keeps-words-of-value.md), `findCutTemplates` compares its last words, without `=` and `:`, with the matches in all texts of the report, not only in the lines of that template.

**Attempts.** No fix was tried.

**Cost.** None: no fix was made.

**Test.** `TestRuleKeepsATemplateWhoseLinesHaveNoMatch`, an expected failure.
