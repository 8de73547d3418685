# A Go `Stream` of a host with an unusual name lost its source

Status: fixed

A lead of an independent model tester, confirmed by a test. If `host.name` had a character outside ASCII, or the newline of
`/etc/hostname`, a `Stream` without a `Source` got 400 for each heartbeat, and 503 for a batch of another host.

**Cause.** The response omitted a derived source that a gRPC header cannot carry.

**Fix.** Such a source is in `X-Source-Id-Bin`, as gRPC encodes bytes, and a request can state it there.

**Test.** `TestStreamWithoutASourceTakesBatchesOfAnyHost`.
