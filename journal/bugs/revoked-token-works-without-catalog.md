# A revoked token can administer and ingest without the catalog

Status: limit

**Found by** the developers, in the code.

**Symptom.** A node that cannot reach the catalog for 2 s accepts a token whose sign-out it has not learned of, for the scopes `admin` and `ingest`.

**Cause.** Only the catalog has the sign-outs, so that node cannot tell this token from a valid one.

**Fix.** None. Refusing every token would lock a signed-in operator out of `admin declare-lost` and `admin recover`, which exist for that state, and would stop ingest.

**Test.** `TestNodeWithStaleCatalogRefusesARevokedToken` has the expected failure.
