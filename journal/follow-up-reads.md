# The reads that follow an investigation

At the full load, release 0.4.0 counted 15 minutes of error logs by service in 11.5 s. LogQL's parsers ran at 0.3 million rows per core-second, and one
sort was 79% of a 14-day `rate`. The Services page's 8.8 MB was a call of its API without `limit`; the page has been paged on the server since before 0.4.0.

## LogQL parsers

A slot of a stored template holds only letters, digits and underscores, so all its bodies have the same JSON members or logfmt pairs.

| Option | Outcome |
|---|---|
| Extract fields at ingest | Not built. It costs every line, stores values twice, and does nothing for old data. |
| A second, columnar implementation of each stage | Not built. Collisions, errors and duplicate keys would be written twice. |
| **Remove the unneeded members from each template, and run the unchanged pipeline once for each distinct remainder** | Chosen |

A member that no label needs still stays if a slot can make the line invalid: one after a backslash, or one outside a string that is not known to be a number.
The prototype kept the whole line for those, so each `true` or `false` disabled it. A template that is invalid with its placeholders is kept whole.

CPU-s on an idle machine, with three nodes on 8 cores, 5.4 million compacted lines of a new seed, and empty caches. Runs alternate, and all responses are identical.

| Query | 0.4.0 | abd4a5b0 | Ratio of medians | Target (goal) |
|---|---|---|---|---|
| `json`, count by a field | 23.2 / 15.2 / 12.4 | 0.60 / 0.69 / 0.65 | 0.043 | 0.12 (0.05) |
| `logfmt`, count by a field | 15.5 / 22.5 / 19.7 | 0.53 / 0.77 / 0.75 | 0.038 | |
| `json`, quantile of `unwrap` | 18.7 / 13.0 / 22.3 | 1.19 / 1.45 / 1.44 | 0.077 | |
| `logfmt`, sum of `unwrap` | 10.7 / 21.3 / 13.8 | 1.18 / 1.94 / 1.68 | 0.122 | |
| Search for an absent `json` value | 18.1 / 19.9 / 18.5 | 1.23 / 1.45 / 1.31 | 0.071 | |
| `bytes_over_time` | 5.0 / 5.0 / 4.4 | 0.94 / 1.20 / 1.03 | 0.21 | 0.25 (0.1) |

A count runs at 8 million rows per core-second, against 32 for a group-by of attributes. The difference is mostly reading and parsing the templates.
An unwrapped value is mostly distinct, so over a third of that query is still the pipeline of single lines.

- `body.<path>` rebuilt string bodies, in which it has no value. Skipping them took it from 4.4 to 0.09 CPU-s on 9 million lines. Maps cost what they did.
- Memtables have no templates, so each line is projected by itself. That gives only 0.27 to 0.52 of 0.4.0.
- The search for an absent value read 4.2 GB of 0.47, because each batch decoded its blocks again. If its first batch is not enough, it now filters before the limit,
  and reads 0.35 GB. The prototype started again from the beginning, which made a common value slower; that now takes 0.25 instead of 0.9 CPU-s.
- Joining the origins that a query cannot tell apart, and not parsing resources for a query that names only the service, have no figures of their own.

## Counts by level

Rollups already answered plain counts, but their errors include `fatal`, and they ignore the text beside an invalid severity number.

| Option | Why not |
|---|---|
| More fields in each cell of Activity | Every investigation decodes and caches those. |
| A ninth table | Release 0.4.0 exchanges fixed arrays of layers. |
| **A key of Activity for each level**, which other reads skip | Chosen. Cells from before the upgrade are recognized because their levels do not add up, and the query then scans. |

LogQL's windows include their end instead of their start. Scanning the one nanosecond at each step would decode the times of every block, so a cell also counts the records
at its start. Aligned steps then need no row: 0.36 CPU-s fell to 0.02 or less. A range query with unaligned steps still scans.

With unaligned ends, the blocks at both edges remain: 0.19 fell only to 0.08 CPU-s for 10 minutes of 40 services. With 4,000 services and a hundredth of the full
rate, 15 minutes took 0.08 s natively and 0.09 s in LogQL.

## A long rate

The guess was that chunks are not in time order. They are. But a series' batches are spread over several sources, whose runs overlap in time. Digests were therefore refused,
all samples were loaded, and their concatenation was sorted. Nodes now divide a long run at its gaps. For 240 counters at 10 s, in batches of an hour, a ratio of
two 14-day rates fell from 10.3 / 9.8 / 10.5 to 0.85 / 0.77 / 0.58 CPU-s. Long runs that alternate more often than every 16 samples are still sorted.

## Missed

**Error logs by service at the full load** took 2.6 / 1.35 / 1.09 s natively and 5.2 / 1.6 / 4.1 s in LogQL, at 4c63630d on nodes with few spare cores. The target is 0.5 s.
At 1d8ca9f8, with cold edges, they took 7.8 / 7.7 / 5.0 and 4.6 / 1.9 / 2.4 s, and scanned about 55 million rows each. Aligned bounds were not timed.
The first run was not profiled. The likely cause is the unaligned start, whose blocks were cold and hold about a minute of all services. LogQL then also parsed every resource, which
took a third of its time locally and has been removed. Two untried steps are to scan the edges while the cells are read, or only for the services whose edge cell has a selected record.

**The 200 of `bench aggregations`.** The target is half of ClickHouse's 26 to 29 CPU-s, and nothing here lowered [ours](aggregate-indexes.md). The factor of 14 is that of one
fleet-wide investigation alone. Rollups cannot answer these queries exactly: they have no quantiles within 0.8%, no log attributes and few metrics.
On a busy machine the queries took, apart: buckets 8.1, spans 6.7, counters 4.6, logs 3.4, traces 2.6, gauges 2.3, facets 1.4 and error logs 1.2 CPU-s; together 39.
No function of the project has over 1.5% of the profile, and the responses alone are 319 MB. ClickHouse was not run again: Debian has only 18.16.

**The newest 100 lines** read 37 MB against 62, where a quarter was the target. Finding their times takes 7 MB. The other 29 are the whole blocks of those lines, which
belong to 32 services. A chunk has one checksum, so a reader cannot take less. One metric name reads 0.15 to 0.46 of its former bytes.
