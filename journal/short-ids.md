# Short IDs, attribute values and LogQL's labels

## Problem

The filters of parts needed 10 characters and the [lookup index](lookup-index.md) 12. No attribute had a key, and LogQL passed no label filter to the planner. A search for `ORD-912345678`,
for `attr.order.id` or for `| trace_id=` took 21 to 53 times the CPU time of VictoriaLogs, and one object request for each part. The budget was 0.5 cores and 5% of the bytes at the full load.

## Options

A substring can end inside a token, so a key must be a prefix, and a long token needs the short key too.

| Option | Assessment |
|---|---|
| Keys of 8 bytes instead of 10 | A prototype took 3.1% more log bytes. It needs a new part format and its gate, and weakens the filter for IDs with a constant prefix. |
| A further key of 8 bytes for each token | An estimated 11% of the stored bytes, mostly for UUIDs and hashes |
| A posting whose high bits hash the short prefix | One posting serves all lengths, but IDs with one prefix would fill one page with up to 268 million. Not built. |
| Each 8 consecutive digits | It would find bare numbers, for 6 keys per timestamp. Not built. |
| **A further key unless the 8 bytes are hexadecimal with a letter, or lack a digit** | Chosen. Index and search decide from the same bytes, and only 2% of hexadecimal tokens get one. |
| Keys for mostly distinct columns only | A search could not tell which parts the lookup index has omitted. |
| **A key for each value of 8 bytes or more, without its name** | Chosen. Repeated values cost one key per block, and paths, arrays and LogQL's renaming need no rule. |

A label can also come from the resource or the scope, so their values have keys too. Reading the origins at query time would have been one more request for each block.
32 hexadecimal digits hash like the trace ID, so `| trace_id=` is one term of the lookup index. A value can be frequent, so a filter on disk is read only if it is small beside the candidate rows.

**Neither format has a new version.** 0.6.0 sees more keys, and takes the block's flag for a long token. A root lists an entry with the new keys under another number, so an old index keeps
serving trace IDs while it is extended. A new version would have dropped it for as long as reading the whole retention takes.

## Results

390 days in daily parts, written and indexed by 0.6.0, and then opened by this build. The answers of 12 queries were equal before and after `finalize-upgrade`.

| Object requests, empty caches | 0.6.0 | 30 s after `finalize-upgrade` |
|---|---|---|
| `ORD-` and 9 digits | 376 | 11 |
| `attr.order.id` | 381 | 11 |
| LogQL's `trace_id` | 378 | 11 |

Over the last 39 days, the same searches took 3 requests and found nothing; a hit adds one. The growth for ten times the history is thus 2.8 with a hit and 3.3 without, at the edge of the target of 3.
With ten times the rows, runs have several pages, and 390 days took 20. The cause is one run for each 45 days, which the width of a posting fixes. [The table of reads](promql-result-cache.md#the-table-of-reads) has the CPU times.

20 s of the simulated fleet in one process, three runs each, at load averages of 70 to 140. Times are the least and, in parentheses, the greatest:

| Per row | 300,000 log lines, before | After | 80,000 spans, before | After |
|---|---|---|---|---|
| Bytes of merged parts | 51.9 | 52.6 | 40.3 | 40.8 |
| Postings | 1.75 | 2.40 | 0.10 | 0.47 |
| ns to extract and sort them | 450 (534) | 670 (951) | 116 (158) | 314 (507) |
| ns to flush | 1,251 (1,360) | 1,185 (2,231) | 929 (1,052) | 648 (986) |
| ns to merge | 1,127 (1,509) | 1,051 (1,357) | 1,407 (1,888) | 978 (1,534) |

Flushes and merges are within the noise. At the full load, the least times give **0.4 more cores** and the greatest 0.8, on the one node that builds a tenant's index, without the merges of its runs. At 3.3 bytes
a posting, spans and logs grow by **about 5%**. Fewer values should be distinct within a minute of the full load. Nothing ran at that size.

## Limits

- A short number without a delimiter before it, and a hexadecimal ID of 8 to 11 characters, still read every part. So does a label that a parser extracts.
- Old parts keep their filters. The lookup index finds their minute, and its parts are then scanned. Plans of under 1,024 parts on disks do not use that index.
- Extending an old index reads all spans and logs once, limited only by idle CPU time.
- The token filter passes 3% of the blocks, which is most of the time of a search over one hour. 10 bits a key would halve that, for 1% more log bytes.
