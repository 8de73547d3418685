# Follow-up questions

## Problem

After a report, an engineer asks which merchants are worst, how many there are, and what distinguishes the bad requests. Groups sorted only by key,
there was no distinct count, and `group_by: ["attr.*"]` returned unranked counts.

## Ordering and distinct counts

- `order_by` gathers all groups on the coordinator. Each node's top groups would be cheaper, but wrong for a group that is second everywhere.
- A distinct count is a set of hashes up to 10,000, then HyperLogLog with 16,384 registers. It is 100 lines of our own, because a result must be a
  function of the set alone. No library was tried; sparse forms that convert by their buffer's size would not promise that.

## Comparisons

| Option | Outcome |
|---|---|
| Only wildcard groups | Rejected unbuilt: they omit attributes with over 1,000 values, such as merchants, and fields of events and bodies. |
| Only a sample of records | Rejected unbuilt: logs have no key for a uniform sample, and the counts would not replay. |
| Groups and a sample propose, filters count | Kept. |

What failed on the way:

- Testing each value without the records of stronger ones chose a template with an equal share in both sides, as the complement of one that had
  vanished. A value must now also differ among all records.
- Listing every pair that is significantly better than both its conditions pushed a bad release to rank 9, behind five pairs with conditions that only
  mean "a server span". A pair now needs 1.5 times the score. That factor is set by hand.
- Counting singles and pairs in one round would let identifiers, which a wildcard omits from one side, take the pairs' slots. They are two rounds.

`bench reads --durations 15m --signals traces,logs --cases compare`, on the busiest service at its real rate, at a load average of 60:

| Case | Empty caches, ms: median (worst of 3) | Warm |
|---|---|---|
| Failed spans | 110 (214) | 25 |
| The last third of the spans | 94 (119) | 33 |
| Error logs | 285 (301) | 27 |
| The last third of the logs | 84 (97) | 26 |

The target is 500 ms, so nothing was tuned. Comparisons across a whole fleet scan all its rows, and were not timed.

## MCP

The tools call the HTTP API through the Go client: in process on a node, and over the network in `epochstore mcp`. Keys, limits and validation thus
exist once. They take the command line's filters and print its text, which is far shorter than the JSON.
