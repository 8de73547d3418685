# A retry doubled after a removed host rule and a restore into another shard count

Status: fixed

**Found by** an independent model tester.

**Symptom.** Exact retries without `X-Source-Id` were stored again, unmasked.

**Cause.** The route under the former rules named the shared source by the current shard count only.

**Fix.** The former shard counts apply to every shared route.

**Cost.** After a restore with another shard count, a batch can be looked up under more routes.

**Test.** `TestRetryIsLookedUpWhereAFormerRuleSpreadItBeforeARestore`.
