# A lone aggregate got 429 on every attempt

Status: fixed

Found by an independent model tester. On an idle node with 1 GiB and 32 processors, a count by long bodies with a page of
8 MB always got 429.

**Cause.** The read class has room for one request's limit, half of that for others, and the working share. But each chunk
took 8 MiB more within its turn, outside that share, so the query's own chunks left no room for its table.

**Fix.** Nested working memory has a queue of its own, with half of the working share, and counts toward the room that its
request leaves to others.

**Cost.** On a node of 1 GiB, three chunks at a time group rows in batches, and a lone read leaves 7% of the pool free in its
class instead of 13%.

**Test.** `TestWorkingMemoryOfALoneReadLeavesItsLimitFree`.
