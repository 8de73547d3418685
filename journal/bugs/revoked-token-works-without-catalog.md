# A revoked token can recover a cluster that has no catalog

Status: limit

**Found by** the developers, in the code.

**Symptom.** A node that could not reach the catalog for 2 s accepted a token whose sign-out it had not learned of, for the scopes `admin` and `ingest`.

**Cause.** Only the catalog has the sign-outs, so that node cannot tell this token from a valid one.

**Fix.** Unless [a shard's majority](token-sender-needs-catalog.md) confirms its sign-outs, it answers every token with 503, except for `/metrics` and `admin status`, `init`, `declare-lost` and `recover`. Those exist for that state, and refusing them would lock
a signed-in operator out for ever if the nodes with the sign-outs are lost.

**Cost.** Such a node answers valid tokens with 503 too. API keys are unaffected.

**Test.** `TestNodeWithStaleCatalogRefusesARevokedToken`, which failed without the fix, and has the expected failure.
