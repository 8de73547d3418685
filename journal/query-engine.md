# The query engine

## Problem

A result must be byte-identical under any flush, rewrite, cache and replica schedule, survive a node's death within 5 s, and
be fast for both aggregates and "the newest 100 lines".

## Decisions

**Exact accumulators.** A float sum is fixed point in 32-bit limbs over only the exponent range in use, rounded once at the end.
Shewchuk's partial sums are smaller, but whether they overflow depends on the order, so they were not built. Quantiles use
bins of 6 mantissa bits, rounded to nearest: at most 0.8% error, and small integers such as 200 and 500 are exact. A t-digest
depends on the merge order.

**Cache keys are row identities, not epochs.** A key holds a hash of the parts and log ranges that overlap its time range.
A new epoch invalidates only what its log ranges overlap, and nothing is ever evicted for correctness. A rewrite changes the
identity although the rows are the same; that costs one recomputation and was accepted.

**No replanning.** The first design planned again when a log range had been flushed. With every shard flushing all the time,
a long query could lose that race for ever. Instead the node that finds its memtable gone reads the same range from the flushed
part, which the epoch keeps alive.

**Failover is one recursive function:** call the best node for a set of units; on failure or after 1 s, call the others for the
same set; accept one of the two. Exactly-once follows from that, with no bookkeeping per unit. Hedges are limited to 8 per
coordinator, and are skipped while its own queries wait for CPU, because under overload everything is slow. A log range waits 4 s,
because a follower has to decode the log to answer.

**Listings take two phases.** The first finds the time of the last row from the filter and time columns. The second reads
whole rows only up to that time. In one phase, every node would rebuild its own 100 bodies for a page of 100.

**`!=` matches records without the field.** With `exists` a client can then express both meanings; the other way round it
cannot, and an investigation's control group needs this one.

## Measurements

Five nodes on 16 cores of a shared machine at a load average of 30 to 100, so CPU time is the reliable figure and differences
under 30% are noise. Simulated fleet at 1/100 scale, compacted, empty caches, median of 5. Before: 9.3M log lines. After: 17.4M,
because the part format changed in between and the data was loaded again; the part reader also got faster in that time.

| Change | Query | Before: ms, CPU ms | After: ms, CPU ms |
|---|---|---|---|
| Quickselect instead of sorting the retained times after every block | First 100,000 lines | 3,260, 14,352 | 836, 3,598 |
| Each table keeps only the groups that can be on the page | Count by `trace_id`, first 1,000 groups | 628, 2,184 | 159, 2,002 |
| Counts from part summaries | Count of all lines | 15, 168 | 12, 52 |
| No time column for a block inside the range (both on 17.4M) | Count by an absent attribute | 31, 331 | 7, 82 |
| Pages of up to 96 MiB, read while the previous one is written; reused record buffers (both on the same data) | Export of 348 MB, three runs | 2,966 / 2,292 / 2,035 ms | 1,782 / 1,339 / 1,923 ms |

The first version on 9.3M lines and 2.5M spans, for scale:

| Query | ms | CPU ms | Bottleneck |
|---|---|---|---|
| Rare token | 13 | 54 | |
| Count of a common substring | 75 | 882 | Searching variables, 95 ns a line |
| Count of a regular expression | 199 | 2,482 | Rebuilding the lines that contain its literal |
| Newest 100 lines | 16 | 156 | |
| Count by service and severity | 39 | 448 | |
| Span count and p99 by service, name and version | 71 | 197 | All spans were in one part, so on one node |
| Trace by ID, 57 spans | 56 | 196 | Decoding every column of about 30 blocks for 2 rows each |
| Trace search | 11 | 20 | |

## Wrong guesses and what remains

- The high-cardinality group-by was slow in latency, not CPU: three serial merges of 3M groups. The page pushdown removed the
  merges; the scan costs what it did per group.
- `group_by: ["attr.*"]` was built for the investigation's explain step, which then read bounded slices of raw rows instead.
  It stays as a feature of the API.
- An export is ordered by time, but blocks are sorted by service and host, so every page decodes every block that spans its
  times. Larger pages only reduce the factor. A merge of open blocks would remove it, and was not built.
- One part is read by one node, although it has two copies. A query that falls in a single large part does not use the second.
- A panic in a task used to stop the node, and failover would have carried the request to the next one. A nil pointer in the
  service overview showed this. Reads now turn a panic into an error.
