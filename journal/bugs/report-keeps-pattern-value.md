# A report kept a value that a pattern had selected by its context

Status: fixed

**Found by** an independent model tester.

**Symptom.** After a `complete` erasure with `^acct-[a-z]+$` or `revision=(?P<value>\S+)`, a report quoted the value. A normalized span name kept part of one.

**Cause.** Only attribute rules and log templates collected values.

**Fix.** Patterns with an anchor or a `value` group collect their matches, and span names the constant text that has a word of a match.

**Cost.** Such an erasure is `incomplete` above 16,384 values.

**Test.** `TestReportLosesWhatAnyKindOfRuleHasMaskedInARow`.
