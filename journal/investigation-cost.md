# The CPU cost of unshared investigations

`unshared-requests.md` left a round of 200 requests at 35 to 70 CPU-s, on machines with about 11 spare cores. A p99 of 1 s needs about 6.

## The health screen

40 fleet-wide requests examine 4,000 services each, and decoding their cells was most of that.

| Option | Verdict |
|---|---|
| Cache findings by request | Rejected. The requests share no window. |
| Keep a digest per service, and prune with conservative bounds | Not built. It restates each metric rule as a bound, for an estimated 1.7 to 4.5 CPU-s beyond the next row. |
| Cache decoded cells by partition and aligned time, and run the unchanged rules on them | Chosen. Any two windows that overlap share chunks, and a changed rule needs no second change. |
| Prefetch the next service's cells | No gain, because memory bandwidth is the limit. Storing only the nonzero columns in 32 bits cut the copy from 2.07 to 1.35 CPU-s. |

The cost therefore still grows with the fleet, and a baseline that no other request reads costs a full decode. A chunk is cached at its second read.
The first version of that rule thrashed on disjoint windows (11 ms a request, against 4.5 without a cache), until the marker of a first read was
charged the size of a mean chunk.

## Gains on one machine

Four nodes with two processors each, 520 services and no ingest. Each figure is one round on a shared AMD EPYC machine, so a difference of 10% is noise.

| Commit | Change | Own windows, CPU-s | Cold baseline, CPU-s |
|---|---|---|---|
| 24872fa, 0faf683, 2ed8aff | 22 fields in a span cell in place of 54; the chunk cache; a compact encoding of findings | 14.9 | 18.1 |
| a2eb332 | Exact bounds end the search for a change point early | 12.7 | |
| 464212f | Rows are identified by the rollups' counts; requests share the search for callees | 10.6 | 13.3 |
| acf6eaf | Owners drop chance symptoms before they date and send them | 8.2 | 11.6 |

The first row has no figure from before it on the same data. With a2eb332, 400 answers stayed byte-identical, and `BenchmarkExamine` fell from 32 to
18 µs for a service's health and from 602 to 372 µs for its details. It ended at 14.7 and 250 µs; the aim for health was 10.

Sampling whole minutes lets overlapping windows share samples. With 160 services at their full rate, a round read 138 samples in place of 218, and 510,000
spans in place of 845,000. `bench/accuracy` was unchanged.

One request with empty caches, at 1/100 of the load, costs 0.18 CPU-s scoped and 0.29 fleet-wide (medians of 41; the aims were 0.08 and 0.10). Raw scans
dominate: zstd, the trace ID filters and the aggregates of evidence.

## At full load

24 machines, windows of 2 to 6 minutes. Before the incidents began, three rounds with own windows had a p99 of 1.02, 1.12 and 0.86 s, and two with only
`service` 0.72 and 0.45 s. A round cost 12.7 CPU-s, of which the screen took 7, or 40 µs a service.

A first round with incidents and empty caches cost 27 CPU-s, 16 of them on the rollups' owners. It has no p99: an object store server had been lost, and
requests kept retrying their raw reads in place of answering with a gap. `docs/scaling.md` has the last complete run.

With the catch-up changes of `rollup-recovery.md`, one rolling restart of all nodes left no incomplete partition within a minute of its start. Two of six
generators exited in that minute, so the end of the recovery ran at two thirds of the load.

Merges take about 7 slots beside the requests. The reverted commit "Pause merges during a burst of investigations" would lend those to a round, but it
breaks the merges' guaranteed share, and no run measured its gain.
