# A redaction rule masks the last words of an unrelated template

Status: limit

**Found by** an independent model tester.

**Symptom.** Under `token=\w+`, a report had `... has refused the [REDACTED]` for a line without a match, also in the filter of its evidence. 0.5.0 kept the template.

**Cause.** To find [values that a template has cut](template-keeps-words-of-value.md), `findCutTemplates` compares its last words, without `=` and `:`, with the matches in all texts of the report, not only in the lines of that template.

**Fix.** A template is kept if the report quotes whole lines of it, and none has anything to mask. The report keeps those, so a mask in the template would hide nothing. The evidence of a log symptom has such lines.

**Why the rest stays.** Without a line of the template, the report is the same whether its last words are innocent or start the value that another line has. Keeping them would leak that value.

**Cost.** One more pass over a report with a full template and a match.

**Test.** `TestRuleKeepsATemplateWhoseQuotedLinesHaveNoMatch`, which failed without the fix. `TestRuleKeepsATemplateWhoseLinesHaveNoMatch`, whose report quotes no line of the template, is an expected failure.
