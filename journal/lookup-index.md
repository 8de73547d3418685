# Finding an ID in 13 months

A lookup without a time range read one filter page of every part: 29,000 for each day of the full load. A bare 12-digit number had no usable key, because it can be the
end of a longer token, so it scanned every row. The target was at most 3 times the object requests for ten times the history, and the goal 1.5.

## Options

Only the last was built.

| Option | Assessment |
|---|---|
| A Bloom filter for each day and month | The parts' filters cannot be merged, so each level reads all rows again. A positive day still means 29,000 parts. |
| Transposed filters in each manifest file | 6,000 reads for 13 months, and nothing for the 14 days before archiving |
| Postings from a key to parts | A trace has a posting for each of its parts, and each merge must renumber 12 million parts. |
| **Sorted runs of postings from a key to the minute in which a part ends** | Chosen. A minute has about 20 parts, whose own filters do the rest. Runs merge without rows. |

A root lists the checksums of the entries that it covers, and a plan loses only those. So no merge, late part, expiry, pin or restore has to update the index
in step. A manifest file replaces its parts in that list once they are all covered, which bounds the root by the catalog, and lets a search skip the file.

Keys are 12 bytes, not the 10 of the parts' filters: `pay` and 7 hexadecimal digits have 270 million values, which one day would exhaust. Every 12 consecutive digits are a key, so
a bare number finds `ref…` too. Doing that for all tokens would give 21 keys for one hexadecimal trace ID, so other tokens need a delimiter before them.

## Results

Object requests of a lookup, with 4 services and a part for each day:

| Lookup, in 12 and in 120 days | While the index is not built | With it |
|---|---|---|
| Trace ID | 20, 130 | 11, 21 |
| Then a token of the same part | 2, 121 | 3, 6 |

The ratio is 2, so the goal is missed: a search reads one page for each 45 days, and the header of its object if the run has several pages. By that count, 13 months take about 20
requests, plus two for each run of the current window, of which the full load should have up to 40. Nothing has run at that size.

| Cost, in one process | 9.0 million log lines | 2.4 million spans |
|---|---|---|
| Postings | 12.5 million | 0.21 million |
| Bytes, and their share of the rows' | 68 MB, 15% | 1.3 MB, 1.4% |
| CPU-s to extract and to sort | 2.3, 1.5 | 0.13, 0.10 |

These lines have many IDs. A posting shrinks from 5.4 bytes to about 3.3 in a run of the full load. Building it should take 0.7 cores there, before merges, on one node for each tenant.
A node that falls behind makes only lookups slower.

## What failed

The first version passed its tests and failed the reproduction. It updated tenants, runs and merges in turn, each write waited 0.5 s until it was visible, and parts
that were read concurrently alternated between two windows, which ended a run each time. After 15 s it had indexed only the smaller tenant, or nothing. All three are now concurrent.

## Limits

Attributes, shorter tokens and LogQL's label filters [followed later](short-ids.md). Hashes of expired keys remain until a day
of their run's time has expired.
