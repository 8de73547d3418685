# Log text became Markdown structure

Status: fixed

- **Found by** an independent model tester.
- **Symptom.** A log line that began with `#` was a heading of the exported report, and terminal control characters were
  copied to it.
- **Cause.** Only inline markup was escaped.
- **Fix.** A leading block marker is escaped too, and control characters become `\u` sequences, also in evidence rows.
- **Test.** `TestFormatMarkdownKeepsTelemetryTextLiteral`.
