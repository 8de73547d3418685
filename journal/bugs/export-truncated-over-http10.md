# A truncated export looked complete over HTTP/1.0

Status: fixed

**Found by** an independent model tester.

**Symptom.** After SIGTERM, a client had status 200, an orderly close and 3,551 of 30,000 rows.

**Cause.** The abort relied on the missing last chunk, and HTTP/1.0 has no chunks.

**Fix.** `api.StartStream` sets `SO_LINGER` to 0 until the export is complete, so every other end of the connection is a reset, a kill
included. Refusing HTTP/1.0 was rejected, since nginx uses it by default. That failed under TLS, where another tester
saw nginx take the reset for the end of the body in 12 of 12 runs. There the export now runs twice, and states its `Content-Length`. That
doubles its cost, and a first pass that outlasts the proxy's timeout gives an error.

**Test.** `TestTruncatedExportIsAnErrorOverHTTP10` and `TestExportOverHTTP10WithTLSStatesItsLength`.
