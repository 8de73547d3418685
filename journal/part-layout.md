# The layout of a part

## Problem

After compaction, with indexes and summaries, one copy may take 1.5 bytes per metric sample, 40 per span and 56 per log line.
Opening a part must be one small read, because an investigation touches thousands. Other tools should be able to open the files.

Prototypes before this code had settled the container. A private format was 4 to 8% smaller than Parquet and no faster, and
writing pages directly was 2 to 6 times faster than parquet-go's writer. What remained was how to fit our data into Parquet.

## Method

```sh
go test ./internal/part -run xxx -bench Corpus -benchtime 2x -v -corpus DIRECTORY [-shards 40] [-churn 1m]
```

The corpus is 3 minutes of the synthetic payments fleet at 1/100 scale, seed 7. The benchmark divides the hosts among shards,
flushes every 30 s and merges all flushes. A histogram point counts as 15 samples. With 40 shards, a shard has 15 hosts, mostly
of different services, as at full scale. Sizes are exact. CPU figures are in [part-cpu.md](part-cpu.md).

| Bytes per record | Flushed, 8 shards | Flushed, 40 shards | Merged | Target |
|---|---|---|---|---|
| Metric sample | 3.83 | 4.96 | 1.375 | 1.5 |
| Span | 46.7 | 50.5 | 39.5 | 40 |
| Log line | 59.1 | 62.0 | 54.8 | 56 |

Of a merged sample, values take 0.97, histogram sums and buckets 0.20, series 0.08 and summaries 0.06. Of a span, the three IDs
take 19.7, times 7.4, summaries 0.6 and the filter 0.5. Of a line, the body takes 30.9 and the filters 1.6.

**Churn misses the target.** With shuffled batches and a tenth of each host's series replaced every minute, a merged sample takes
1.63 bytes. Summaries grow from 0.06 to 0.17 and the series dictionary from 0.08 to 0.16; values barely change.

## Decisions

**The index is the last field of the Parquet footer.** A Thrift footer lists every column of every row group, and must come last.
An index before it would force each open to read both. Parquet reserves a field for binary extensions, which other readers skip, so
the index is that field and the reader never fetches the rest. DuckDB 1.5.1 and parquet-go read these files in the tests.

**The schema has at most 256 columns.** Each row group needs a chunk for each column, so 3,000 attribute keys would give every
block 3,000 null chunks. Rarer columns are stored in the same way and listed only in our index. The rejected alternative, an overflow
column of encoded attributes, needs a second read path.

**Every unpacked page is a zstd frame.** The first writer left incompressible chunks uncompressed, as the specification allows, and
DuckDB read that. parquet-go failed: it applies the codec of a column's first chunk to all. Always compressing costs 0.02 bytes a span.

**Metric values are packed per series.** `DELTA_BINARY_PACKED` works on fixed groups of 32 values, and a flush has 3 samples per series,
so every group would span series and take the width of their difference. A frame belongs to one series and chooses its own scale,
shift and delta mode. Sample times are plain, because the series of a host repeat them and zstd leaves 0.02 bytes a sample.

**Filters are cut by hash, not by block.** One filter per block would cost a request per block, or a read of all filters.

**The token filter has to serve substrings.** The API searches substrings, and a filter of whole words says nothing about `pay_01ab`
or about a UUID, whose outer groups can be parts of longer words. So a key is the first 10 bytes of a long token, which any substring
has if the token follows a delimiter in it. A token at the start of the substring counts in blocks with no longer token. A short
token or a fragment gets no help and falls to the template search. Indexing n-grams would cover fragments, but at an estimated four keys per
32-digit ID it does not fit the byte target; it was not built.

**Blocks have up to 65,536 rows.** Smaller blocks would speed up reading a few rows, which decodes whole chunks at about 100 ns per row
of the block. Spans have no room for that:

| Row limit | Bytes per span | Bytes per line |
|---|---|---|
| 8,192 | 41.21 | 55.69 |
| 16,384 | 40.34 | 54.94 |
| 32,768 | 39.62 | 54.81 |
| 65,536, or 8 MiB | 39.52 | 54.81 |

Most parent IDs repeat a span ID of the same block, and they take 5.6 bytes a span. Storing row references would pay for smaller
blocks, but other tools would lose the column. It was not built.
