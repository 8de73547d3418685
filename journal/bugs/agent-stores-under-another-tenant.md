# The agent stored one tenant's records under another

Status: fixed

**Found by** an independent model tester.

**Symptom.** A request with the key and `X-Scope-OrgID` of one tenant, or a spool reopened with another key, reached the agent's tenant.

**Cause.** The agent ignored both headers, and the spool recorded no tenant.

**Fix.** An acknowledgement names the tenant. The agent saves it, refuses a request that names another, and checks an application's own key
once with an empty batch. Each spool file (version 3) names its tenant, and is quarantined rather than sent to another.

Keeping such files pending was rejected: after the key is corrected, the batches of the wrong period would block the queue. Refusing every
foreign key was rejected too, since a second key of the same tenant is ordinary.

**Test.** `TestRequestOfAnotherTenantIsRefused`, `TestPendingBatchNeverReachesAnotherTenant`.
