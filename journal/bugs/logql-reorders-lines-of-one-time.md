# Lines with one timestamp lose their order

Status: open

**Found by** an independent model tester (`logql_differs_on_real_lines`).

**Symptom.** A stack trace in two pushes comes back shuffled, and `last_over_time` of 900 and then 2 is 900.

**Cause.** A row has no sequence number of its batch, the ordinal restarted whenever the time changed, and the accumulator broke ties by value.

**Fix.** Partial. Decoder version 5 counts the earlier records of each time in the whole batch, and from cluster version 6 `first_over_time` and `last_over_time` break ties by that ordinal.
The order of two batches stays open, and was not attempted: it needs a column with the batch's sequence that merges keep, and a longer record key.

**Cost.** A map operation for each log record with a new time, which was not timed, and one more decoding in a search for the rows of a retry that finds none.

**Test.** `TestOrdinalsAscendOverTheRecordsOfOneTime`, `testdata/line_order.txt`; `TestLinesOfOneTimeInTwoBatchesKeepTheirOrder` is expected to fail.
