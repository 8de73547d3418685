# A starting node accepted a revoked token

Status: fixed

**Found by** an independent model tester, before the release.

**Symptom.** In the first 100 ms after its start, a node answered reads with a token whose user had signed out.

**Cause.** It looked the token up in a catalog that it had not replayed yet. The read then waited for the catalog, without a second check.

**Fix.** A request with a token first waits until the node's catalog is current, as the read of a snapshot does. Under a read lease that needs no message.

**Cost.** A token is verified twice. Without the catalog and [any shard](token-sender-needs-catalog.md), a request with a token gets 503, [except those of a recovery](revoked-token-works-without-catalog.md).

**Test.** `TestNodeWithStaleCatalogRefusesARevokedToken`, which failed without the fix.
