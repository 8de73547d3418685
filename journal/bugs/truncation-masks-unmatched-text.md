# A pattern masks the truncated sentences of incidents

Status: open

**Found by** an independent model tester.

**Symptom.** Under the rule `.*password.*`, which matched no row, a report's summary was masked up to its truncation mark, with the store's own words.

**Cause.** A document is masked after it has truncated its quotes. Any text can be the start of such a match, and keeping it [left the starts of values](truncated-value-is-not-masked.md).

**Attempt.** A truncated quote is now kept if its document also has the whole text, and no rule changes that. A mask in the quote would then hide nothing. This fixes reports, whose evidence has the template or line. It fails for an incident, which copies only the sentence and is masked again when it is stored. An exact fix masks each quote before its truncation, which needs the tenant's rules in every detector.

**Cost.** One more pass over a document with a truncation mark.

**Test.** `TestTruncatedQuoteIsKeptIfItsSourceHasNoMatch`, which failed without the change, and the expected failure `TestTruncatedTextWithoutAMatchIsKept`.
