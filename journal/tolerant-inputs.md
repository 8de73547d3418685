# Input as senders and people write it

## Bad values in a batch

A UUID as a log's `traceId`, or `intValue: 1e21` from the Node.js SDK, gave 400 for the whole batch, which senders drop.

| Option | Assessment |
|---|---|
| Drop the record during the JSON conversion | The count would have to travel beside the payload, through forwarding and the agent's spool. |
| Ignore the value | A silent change of data. |
| Convert what has one meaning, and mark the rest | Chosen. A private protobuf field makes the decoder reject the record, so every replica and retry counts it alike. |

A malformed protobuf record inside intact framing is now rejected alone, in OTLP and remote write. Syntax errors were
also what exposed spans sent to `/v1/logs`, so a payload with one is still refused if it has no valid record or a log
record that looks like a span. Payloads that decoded before give the same rows, so this needed no decoder version.

The Collector's source lists gzip, zlib, deflate (the zlib format too), zstd, lz4 and two snappy formats. Its gRPC
`snappy` is framed and its HTTP `snappy` is a block, so one encoding reads both, by the frame's magic bytes.

## Filters and times

There were four time parsers, and Unix seconds meant 1970 in two of them. Now there is one. It takes the unit from the
magnitude, and refuses numbers such as `20270108` that would fall before 1973. The Prometheus, Loki and Jaeger APIs clamp
instead, because their clients send extreme and tiny times.

`now` under a snapshot is its seal. With the wall clock, a pinned request would not be repeatable, and its second page
would have another range than its first.

Literals are normalized on the server, so that the command line, the API and the UI agree. `severity` became the level:
showing `warning` while filtering by `warn` would have made a value copied from a result select other rows.

Attribute types stay distinct in the API, where JSON states the type. On the command line a bare `500` matches both.

## Resent spans

Removing them at ingest would need an index of all span IDs. The Jaeger API and the UI remove them when they assemble a
trace. The identity is the span ID, kind, times and service: the ID alone would merge Zipkin's shared spans, and equal
bytes would miss copies to which gateways added different attributes. Native queries still list and count stored records.

## Exports

Parquet row groups ended with the slices of the read, whose sizes depend on which slice finished last. Batches now end
after 512 KiB of rows and row groups after 64 MiB, counted from the first row.

A CSV export failed whenever a slice exceeded the memory of a query. The simulated fleet did not reproduce that; random
bodies on 1 GiB nodes did. Slices now take a twelfth of the limit, and a refused page is retried with a quarter of its rows.

| Logs, 3 nodes of 1 GiB, 4 exports each on a busy machine | Before | After |
|---|---|---|
| 300,000 of 600 bytes | All aborted at 30 MB | 222 MB in 1.0 to 3.3 s |
| 3,000 of 100 KB | All 400 or 429 | 300 MB in 4.2 to 6.3 s |
| 30,000 of 40 bytes, then 10,000 of 24 KB | All aborted at 6 MB | 247 MB in 4.0 to 4.7 s |
