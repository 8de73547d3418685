# A pinned log query got 200 or 400 by attempt

Found by an independent model tester. A LogQL query for 5,000 parsed lines of 1.5 KB got either, on idle nodes of 1 GiB.

**Cause.** The entries shared the request's limit with the responses in flight and the blocks in progress, whose sizes depend
on timing and layout.

**Fix.** The limit applies to each block alone. A query that lacks memory is repeated once with small responses, and the
limit then applies to its entries alone.

**Cost.** Such a query reads its rows twice.

**Test.** `TestOnlyTheSizeOfTheEntriesDecidesOnTheirRefusal`.
