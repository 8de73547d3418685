# An erasure of a time range inflated a counter

Status: fixed

**Found by** an independent model tester (`erasure_of_time_range_inflates_counter`).

**Symptom.** `sum(increase(...[1h]))` rose from 3,600 to 5,400.

**Cause.** The masked range became another series, and the unmasked one still spanned it.

**Fix.** The start and the dry run first read the series within 2 hours of each bound, and refuse a bound that divides one that the rules change.
Masking the series for all time would leave the scope.

**Cost.** A start with a bound flushes, and reads three columns of up to 8 hours of metrics. A series with no point in 2 hours on one side is still
divided.

**Test.** `checkDividedSeriesIsRefused` in `TestValuesInRuleFilesOrBeyondTheValueLimitAreNotCalledErased`.
