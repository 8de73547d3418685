# Lines with one timestamp lose their order

Status: open

**Found by** an independent model tester (`logql_differs_on_real_lines`).

**Symptom.** A stack trace in two pushes comes back shuffled, and `last_over_time` of 900 and then 2 is 900.

**Cause.** A row has no sequence number of its batch, the ordinal restarts whenever the time changes, and the accumulator breaks ties by value.

**Fix.** Not attempted. It needs a new decoder version, and a column that merges keep.

**Test.** `TestLinesOfOneTimeKeepTheirOrder`, expected to fail, covers only `last_over_time`.
