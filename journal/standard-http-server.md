# Back to net/http, without the re-execution

## Problem

[Our own HTTP/1 and HTTP/2 servers](ingest-serving.md) failed 24 of h2spec's 146 cases, ignored disconnects and got no
upstream fixes. A gRPC stream without a body never timed out or reached authentication. No response had a write timeout.
The server also executed itself again at start to set its timer slack.

## What each removal costs

CPU-s per million spans from `bench ingest --signals traces --protocols protobuf,grpc --duration 4m`, 5 nodes on an idle
32-core AMD EPYC, `45495f5` and `3295807` alternately. The shell set the slack through `/proc/self/timerslack_ns`.
Spans are the worst case, at 34 per request.

| Protocol | Slack | Own servers | net/http | Medians |
|---|---|---|---|---|
| HTTP/1 | 1 ms | 30.2 / 23.6 / 21.5 | 22.9 / 23.0 / 23.8 | Within the noise |
| HTTP/1 | 50 µs | 25.3 / 25.4 / 23.9 | 28.2 / 26.1 / 29.3 | +11% |
| gRPC | 1 ms | 24.2 / 24.4 / 23.9 | 31.2 / 30.0 / 34.3 | +29% |
| gRPC | 50 µs | 26.6 / 28.9 / 27.5 | 35.9 / 34.8 / 41.5 | +30% |

gRPC costs 7 CPU-s more per million spans, or 2.8 cores at 400,000 spans a second. That is more than the 16 to 19% that
the own server had first saved; the figure includes the new deadlines, which were not measured apart. The unit file now
sets the slack. A node started in another way pays 22% more over HTTP/1 and 15% more over gRPC unless its parent sets it.

## Timeouts

| Option | Outcome |
|---|---|
| `ReadTimeout` and `WriteTimeout` alone | They bound the whole exchange, so they would cut large uploads and exports. |
| A deadline for each read | One byte every few seconds would hold a request for ever. |
| Deadlines on the connection | They miss an HTTP/2 stream whose flow-control window is closed. |
| A deadline for each 16 KiB read and 256 KiB written | Chosen. `ReadTimeout` is the first, so a small request sets none of its own. |

Two details of net/http shaped the code. A read deadline that expires after an HTTP/1 body has ended cancels the request.
An HTTP/2 write deadline resets its stream even while nothing is written, so it is cleared after each write.

The gRPC port accepts 16 KiB of metadata instead of 64, because each of a connection's 250 streams holds its headers.

## Health checks and revoked keys

`/ready` refused a missing or foreign `Host` on a cluster without keys, and `OPTIONS` everywhere. Both are what load
balancers send. Past 4,096 health watches the answer is `UNIMPLEMENTED`, after which a client still sends data.

A tail kept reading after its key was deleted, and so did an export. The router, not each handler, now authenticates a
read again every second and cancels its context. A response in progress is aborted, so that it cannot look complete.
