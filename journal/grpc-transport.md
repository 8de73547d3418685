# Serving OTLP/gRPC with net/http

## Problem

Two rules of the ingest path conflict with grpc-go's server:

1. A request is admitted, by size, before its body is read. grpc-go gives a handler no way to learn a message's length before it has
   received all of it, so a retry storm could hold 64 MiB per stream whatever the tenant's budget.
2. The log stores the payload as it was sent, about a quarter of the size. grpc-go inflates it first. Its compressor registry is
   process-wide, and the deprecated per-server decompressor handles one encoding.

## Decision

A unary gRPC call is an HTTP/2 POST with a 5-byte prefix that has the length. `otlpapi/grpc.go` handles it in about 100 lines on
`net/http`, and shares authentication, admission, metrics and header parsing with OTLP/HTTP. The grpc-go variant was not built, so there
is no measured comparison; memory bounds decided it.

The cost is that we own the framing and the status trailers, and offer no reflection or health service. grpc-go's client and a real
Collector are the tests: statuses, `RetryInfo`, metadata, gzip, an 8 MiB message, and a refusal while a 4 MiB body is still being sent.

net/http's HTTP/2 server under these handlers was replaced with a [cheaper one](ingest-serving.md), and later
[restored](standard-http-server.md), with a health service.

## Found with real senders

- Prometheus 3.16 sent no native histograms over remote write 2.0 until `send_native_histograms` was set, although its documentation says
  that the option is always on for that version.
- My first throttling test flooded each tenant with 400 KB requests, and Prometheus was never refused: the flood's own requests were
  refused while the bucket still had room for small ones. One request larger than the burst puts the bucket in debt for a known time.
