# The agent accepted another tenant's key for ever

Status: fixed

Found by an independent model tester. An application used a new key of tenant `cards` at an agent of `payments`, before
the nodes had the key. Its records were stored under `payments` from then on, also after the agent's restart.

**Cause.** The agent took the store's 401 to mean that the credential names no tenant, and saved that result.

**Fix.** An unknown key of the store's own format gets 401, as on a node. No refusal is cached. Credentials of other
formats, which an application can send for another backend, are still ignored.

**Rejected.** An expiry of the result would still store the first requests under the wrong tenant.

**Cost.** An application that sends a revoked key, which its agent has never accepted, now gets 401.

**Test.** `TestKeyIsNotAcceptedBeforeTheStoreKnowsIt`.
