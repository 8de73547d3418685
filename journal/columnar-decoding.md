# Decoding OTLP into columns

## Problem

Every record is decoded on its shard leader, in batches as small as 34 spans, 124 logs or 360 points. Earlier prototypes on this
hardware measured pdata at 1,644–2,246 ns per span and 28 allocations, and a streaming decoder without scopes, events, exemplars or
validation at 640–710 ns per span, 558–598 per log (plus 112–151 for a template) and 44–314 per sample. We needed the whole OTLP
model, validation and partial success near the second set of figures.

## Decisions

- **A field iterator of our own** (`wire.Message`) rather than easyproto. Fields without a column are kept verbatim in `extra`, which
  needs each field's raw bytes, tag included. easyproto was not measured again.
- **Parse, validate, then write.** Rolling back a rejected row would touch every column, and a payload with many keys and many invalid
  rows would take quadratic time.
- **No series table in the decoder.** Guessing the next series ID is the prototypes' fastest path, but needs shared state and ordered
  senders. A point is written as a series value without its resource, and the memtable interns it in a table of a few thousand entries.
  Decoding stays a pure function, and order hardly matters (last row below).
- **Nested messages and JSON are driven by the protobuf descriptors**, flattened at startup. The test generator draws from the same
  descriptors, so a field that OTLP adds is generated, converted and checked without new code.
- **A limit on the decoded size.** A 100 KB description with 2,000 points decodes to 200 MB, and an empty log record takes 2 bytes.

## Measurements

`OTLP_CORPUS=dir go test ./internal/otlp -bench 'Corpus$' -cpu 1 -benchtime 6x`, on 30 s of `otlpcorpus`. Both versions ran at the same
time, three times, on 32 shared vCPUs at a load average near 50, so differences below 30% are noise. Wall ns per row, with garbage
collection, the copy of the payload and, for logs, the template. A metrics row is 1.39 samples. Decoding allocates twice per batch.

| | First version | Current |
|---|---|---|
| Points: decode | 117 / 155 / 151 | 156 / 113 / 152 |
| Points: decode and append | 224 / 252 / 212 | 241 / 221 / 195 |
| Spans: decode | 668 / 848 / 712 | 929 / 1,183 / 685 |
| Spans: decode and append | 1,161 / 1,433 / 1,366 | 1,622 / 1,477 / 1,280 |
| Logs: decode | 1,032 / 1,266 / 1,058 | 1,010 / 867 / 900 |
| Logs: decode and append | 1,871 / 2,037 / 2,180 | 1,416 / 1,262 / 1,208 |
| Shuffled points, a tenth in new series: decode and append | 251 / 286 / 217 | 276 / 231 / 183 |

Decoding alone is 1.0 to 1.8 times the prototypes for spans and logs. **With the append, spans and logs take about twice
as long as the prototypes.** The append misses the cache on each memtable's hash slots and dictionaries, and touches new pages.

The changes between the versions were measured only in two groups:

- Presizing each memtable from its predecessor, copying bodies without interning them, finding repeats within the batch, writing no
  row numbers for dense columns and a wider fast path in the field iterator: logs with append went from 2,611 and 2,026 to 2,069 and 1,989
  in two runs at a load average of 77. A cluster profile had shown the growth of the body column as 5.5 of 18 GB allocated.
- Searching for `err` 8 bytes at a time: `bytes.Contains` had been 13.6% of log decoding, because it stops at every `e`.

**Wrong guess:** I expected the in-batch deduplication and the dense columns to speed up spans. No run shows that, and the last three
runs are, if anything, slower. They stay because they reduce lookups in memtables that are cold in a cluster, which this benchmark's
eight memtables understate; that gain is not measured.

JSON converts at 231–303 MB/s. Remote write 1.0 with five labels decoded at 828 ns per sample, half of it in labels, before
short labels got a fast path.

Whole cluster, one run of `go run ./bench ingest --signals metrics --duration 3m` on a busy machine, in CPU-s per million samples: protobuf
2.78 (VictoriaMetrics 6.43), JSON 3.84, gRPC 3.84, and remote write 4.21 (4.52). Remote write is the weakest, since every sample repeats its
labels, and each is sorted, checked and hashed again.

## Bugs that tests found

The zstd decoder's `WithDecodeAllCapLimit` reports a buffer that is too small as a corrupt block when the frame declares no size, as a
streaming encoder's do. Such valid requests got 400. Any error of the in-place attempt now falls back to a bounded stream.

## Later

The decoder now writes rows, and only the memtable has columns. See [record-cpu.md](record-cpu.md).
