# Failing calls that name their peer only by a URL blame the caller

Status: fixed

**Found by** an independent model tester.

**Symptom.** Client spans with only `url.full`, `http.url` or a socket's address failed, and the cause was their service instead of the dependency.

**Cause.** Only `peer.service`, `server.address` and their synonyms named a peer.

**Fix.** Samples of traces take the host from `semconv.AddressKeys`. The rollups keep their format, so such calls are still detected together, and a host that can be
a service with spans is found by its spans as before.

**Test.** `TestACalleeIsNamedByTheURLOrAddressOfItsCalls`.

**Cost.** Samples read the URLs of their spans.
