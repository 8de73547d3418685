# Replaying one large batch of 0.3.0 exceeded the budget

Status: fixed

The rest of [a find](long-series-exceed-memory-budget.md) of an independent model tester. 0.3.0 acknowledged batches that decode to
512 MiB. With one of 490 MB in the log and a budget of 1,024 MiB, all three nodes reached 1,163 to 1,169 MiB.

**Cause.** An entry was decoded whole and then copied into columns. Followers did so too, for reads and rollups, and shards did so at once.

**Fix.** A replay decodes in chunks of 16 MiB. A larger entry is decoded twice, to size its dictionaries and to fill them. If those exceed what
a leader now accepts, only a flush builds the entry, and one flush of a node at a time. The peak is 916 MiB for that batch, and 966 MiB for four.

**Failed attempts.** Sizing the dictionary alone did not lower the peak. With four batches it was 1,078 MiB until each flush first collected the
rows of the last.

**Cost.** Reads of that shard's unflushed rows get 503 until the flush. The rows of one entry must still fit in memory once, as they did
in the node that acknowledged them.

The earlier expected-failure test demanded a backlog of at most 2 MiB beside one record of 8 MiB. A leader accepts that batch on any node, so
reads must build it. Its replacement first bounded only the allocations, which a reviewer found weaker. It now has that bound, twice the limit,
for an entry that a leader would refuse: during the flush. Before the flush, the backlog must stay within the limit, and after it be zero.

Only origins and series make an entry oversized. One of 7 million empty logs, near the most that 0.3.0 accepted, is still built at once, and
takes 240 MiB.

**Tests.** `TestOversizedEntryIsBuiltOnceAndOnlyByOneFlush`, `TestChunksHaveTheRowsOfTheWholeBatch`.
