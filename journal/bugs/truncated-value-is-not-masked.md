# A truncated value kept its prefix

Status: fixed

**Found by** the developers, as the known issue `truncated_value_is_not_masked`.

**Symptom.** A report, incident or audit record kept the start of a value after a `complete` erasure.

**Cause.** The prefix matched no rule.

**Fix.** The text before a truncation mark is masked if further text could complete it to a match. Always masking it would damage every shortened
quote.

**Cost.** A prefix of under 4 bytes, or a card's first six digits, can stay.

**Test.** `TestTruncatedCardNumberIsMasked`, `TestProseLosesEachSpellingThatTheStoreWrites`.
