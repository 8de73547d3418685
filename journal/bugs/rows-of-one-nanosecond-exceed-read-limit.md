# Rows of one nanosecond must fit the limit of one read

Status: fixed

**Found by** `TestRandomQueriesUnderAMemoryLimit` with small limits.

**Symptom.** A scan gets 400 or 422 if the rows are in one block or batch, and succeeds if they are in several. Near its limit, a read can get 429 instead.

**Cause.** A scan that lacks memory is divided by units, blocks, log entries and times. The rows of one block or entry that share a nanosecond cannot be divided, and
their result is reserved twice. Nor can the selection from a part's series index, which must fit beside what the request retains.

**Extent.** The result of those rows must exceed 5% of the node's memory. It was not reproduced on real nodes: with 256 MiB, and two batches of 18 MB with one time each,
four LogQL queries and a JSON Lines export were answered from the log and after a merge.

**Fixed in part.** [The search for a block's times](halving-a-block-counts-toward-the-request.md) caused some of these refusals.

**Considered, not built.** Exempting such a result from the limit lets each concurrent read hold twice a batch of up to 64 MiB beyond the budget. Dividing the rows by a hash
needs a new kind of task in three scan paths and their cache keys, and a node that ignored it would return rows twice.

**Test.** `TestRefusalOfRowsOfOneNanosecondDoesNotDependOnTheLayout` was expected to fail.

**Fix.** From cluster version 5, the rows are halved up to 10 times by a hash of their content. The subset is part of the shape, whose hash is already in
every cache key, so the estimate above was wrong. Row ranges would not do: a retry can read the flushed part instead of the log entry, in another order.
One row, or one series in one nanosecond, must still fit.
