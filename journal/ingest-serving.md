# Serving ingest requests

Superseded: these servers were [removed](standard-http-server.md). Commit `45495f5` has their last version.

## Problem

A span request has 34 spans, so the fixed cost of a request decides the [cost of ingest](ingest-cpu.md). In a profile of all nodes,
net/http outside the handler was 8% of the CPU time, and it caused part of the scheduler's 17%:

- For each HTTP/1 request it starts a goroutine that watches the connection, interrupts that goroutine with a deadline, and allocates,
  clones and sorts headers.
- Its HTTP/2 server passes each frame between the reader, the serve loop and the handler, and starts a goroutine for each flush.
  A gRPC response has three frames, which it writes as they come.

## Options

| Option | Outcome |
|---|---|
| Avoid the watching goroutine within net/http | Not possible: it starts when the body has been read. |
| Another HTTP library for the whole port | Not built. Every other handler streams or depends on net/http's behavior. |
| grpc-go | [Rejected earlier](grpc-transport.md), because it reads a message before admission. |
| Take the connection over for ingest only | Chosen: `internal/api/httpserver`. |

net/http still accepts connections and performs TLS, and the handlers are the same `http.Handler`s.

**HTTP/1.** The first plain POST to an ingest path hijacks its connection. The parser accepts a strict subset of HTTP/1.1, and consumes
nothing until it has accepted a whole head. Anything else, malformed input included, goes back to net/http with the connection, so net/http
remains the only judge of unusual requests. `FuzzReadHead` checks that both give an accepted head the same meaning. A header line that
equals that of the previous request is neither validated nor allocated again.

**HTTP/2.** The gRPC port has its own server on the framer and HPACK codec of `x/net/http2`. It supports only buffered responses. The handler
starts on a reused goroutine with the first DATA frame, so it usually finds its whole body, and it writes its response with one system call.

## Measurements

CPU-s per million spans, 5 minutes of the corpus. The two binaries of a pair ran at the same time on a shared machine (load average 19 to 108).

| | Before | After | Gain |
|---|---|---|---|
| HTTP/1 (`e4c161f`) | 43.4 / 45.3 / 45.0 | 40.3 / 42.1 / 41.0 | 7 to 9% |
| gRPC (`4d3a2a5`) | 45.0 / 48.6 / 48.9 | 36.5 / 40.4 / 41.0 | 16 to 19% |

## Costs

- We own about 1,000 lines of protocol code. The tests use net/http's and grpc-go's clients and single frames. curl and Node.js each sent
  5 MB messages once by hand, and the test with a stock Collector passes.
- An HTTP/1 request is not canceled when its sender disconnects. Every wait on that path has its own timeout.
- The gRPC port sends no pings of its own. TCP keepalive finds dead clients.
