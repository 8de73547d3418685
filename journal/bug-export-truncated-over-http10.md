# A truncated export looked complete over HTTP/1.0

**Found by** an independent model tester.

**Symptom.** After SIGTERM, a client had status 200, an orderly close and 3,551 of 30,000 rows.

**Cause.** The abort relied on the missing last chunk, and HTTP/1.0 has no chunks.

**Fix.** `api.StartStream` sets `SO_LINGER` to 0 until the export is complete, so every other end of the connection is a reset, a kill
included. Refusing HTTP/1.0 was rejected, since nginx uses it by default. With TLS, a server shutdown between two writes can still send
`close_notify` first.

**Test.** `TestTruncatedExportIsAnErrorOverHTTP10`.
