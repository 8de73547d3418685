# A pinned log query got 200 or 400 by attempt (open)

Found by an independent model tester. A LogQL query for 5,000 parsed lines of 1.5 KB got either, on idle nodes of 1 GiB.

**Cause.** The entries shared the request's limit with the responses in flight and the blocks in progress, whose sizes depend
on timing and layout.

**Failed attempt (489699f, undone).** The limit applied to each block alone, and a query that lacked memory was repeated with small responses. A tester
then got 429 on every attempt: the concurrent blocks were outside any queue, and filled the memory of all reads. That was worse than the bug.

**Test.** `TestOnlyTheSizeOfTheEntriesDecidesOnTheirRefusal`, expected to fail.
