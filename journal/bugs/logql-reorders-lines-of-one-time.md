# Lines with one timestamp lose their order

Status: open

**Found by** an independent model tester (`logql_differs_on_real_lines`).

**Symptom.** A stack trace in two pushes comes back shuffled, and `last_over_time` of 900 and then 2 is 900.

**Cause.** A row has no sequence number of its batch, the ordinal restarted whenever the time changed, and the accumulator broke ties by value.

**Fix.** Partial. Decoder version 5 counts the earlier records of each time in the whole batch, and from cluster version 6 `first_over_time` and `last_over_time` break ties by that ordinal.
The first time of each scope group counts from the batch's receive time, which orders the batches of a stream that is sent in order. LogQL no longer sorts by the source, which can differ between those batches.

**Open.** A later time of a group can also have rows in an earlier batch, if the sender does not keep the order. Ordering those needs the receive time in every row.

**Cost.** One stored integer for each scope group of a batch. Synthetic lines of 18 bytes took 3% more with one line in each group, and 0.3% with twenty. A map operation for each log record with a new time, which was not timed, and one more decoding in a search for the rows of a retry that finds none.

**Test.** `TestOrdinalsAscendOverTheRecordsOfOneTime`, `testdata/line_order.txt`; `TestLinesOfOneTimeInTwoBatchesKeepTheirOrder`, seen failing. `TestLinesOfOneTimeInAnUnorderedBatchKeepTheirOrder` is expected to fail.
