# A pinned log query got 200 or 400 by attempt

Status: fixed

Found by an independent model tester. A LogQL query for 5,000 parsed lines of 1.5 KB got either, on idle nodes of 1 GiB.

**Cause.** The entries shared the request's limit with the responses in flight and the blocks in progress, whose sizes depend
on timing and layout. Larger lines that arrived first also counted, although they were not in the result.

**Failed attempt (489699f, undone).** The limit applied to each block alone, and a query that lacked memory was repeated with small responses. A tester
then got 429 on every attempt: the concurrent blocks were outside any queue, and filled the memory of all reads.

**Fix.** Blocks still share one limit, and every scan divides a step that exceeds it (`scanSteps`): into fewer units, then one block at a time, then halves
of a log range or of a block's times. Divided steps have their own limit, so only what the caller retains decides on a refusal. A log query
retains at most the entries that fit and one more, and is refused by the size of its final result. A divided scan or page also repeats a step after 429,
because its own canceled tasks can still hold memory.

**Cost.** Each division repeats one step. After a single unit has failed, the rest of that scan reads one block at a time. Nodes of 0.3.0 ignore that request.
The rows of one block that share a nanosecond must still fit together.

**Tests.** `TestOnlyTheSizeOfTheEntriesDecidesOnTheirRefusal`, `TestOnlyTheSeriesDecideOnTheRefusalOfAMetricQuery`.
