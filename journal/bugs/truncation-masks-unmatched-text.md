# A pattern masks the truncated sentences of reports

Status: open

**Found by** an independent model tester.

**Symptom.** Under the rule `.*password.*`, which matched no row, a report's summary was masked up to its truncation mark, with the store's own words.

**Cause.** A report is masked after it has truncated its quotes. Any text can be the start of such a match, and keeping it [left the starts of values](truncated-value-is-not-masked.md).

**Attempts.** None in code. An exact fix masks each quote before an investigation truncates it, which needs the tenant's rules in every detector.

**Cost.** None: no fix was made.

**Test.** `TestTruncatedTextWithoutAMatchIsKept`, an expected failure.
