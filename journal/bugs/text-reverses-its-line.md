# Log text could reverse its line in a terminal or a report

Status: fixed

**Found by** an independent model tester.

**Symptom.** Commands and Markdown had U+202E unescaped, which shows the rest of a line backwards.

**Cause.** Only the category Cc was escaped.

**Fix.** Bidirectional controls are escaped too. `~~` and bare URLs stay in Markdown: they hide no text.

**Cost.** None.

**Test.** `TestTextCannotReverseItsLine`, which failed without the fix, and `TestFormatMarkdownKeepsTelemetryTextLiteral`.
