# Comparisons skipped long texts, numeric arrays and non-finite numbers

Status: fixed

**Found by** an independent model tester (`compare_skips_some_values`).

**Symptom.** An attribute separated 60% of the selection from 2% of the baseline, and `compare` reported no difference. Its values were texts of over
1,024 bytes, invalid UTF-8, arrays of numbers or booleans, NaN or infinite.

**Cause.** Values that had no short JSON literal were dropped before they were counted, and a field's presence was the sum of the rest.

**Fix.** Presence is counted by itself, and every scalar and element is tested. Only a chosen value is converted to a filter: a long text to `contains`
with an excerpt that no other value has, invalid UTF-8 to a `regex`, and a non-finite number to its string. Without such an excerpt, as for a text that is a
prefix of another, the filter has the whole text. The cost is that long values stay in memory until the candidates are chosen.

**Test.** `TestCompareTestsValuesOfEveryType`.
