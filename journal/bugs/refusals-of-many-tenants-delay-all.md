# The refusals of many tenants delayed all

Status: fixed

Found by `bench/holdout`, whose healthy controls were `inconclusive` in 6 of 22 and 8 of 16 cases, against 1 and 1 in an
earlier run. None of them sends watermarks.

**Cause.** Each case is a new tenant that uploads its history at once, and some get 429 for their surge. An epoch named
48 refused pairs of a tenant and a signal, and a further one stood for all tenants. Since af1c8b0 a recording waits for
refused requests, so it also waited for that entry.

The same mistake was in two other limits. One tenant's refusals could fill the 256 fingerprints of a heartbeat, or the
leader's 16,384, and then every refusal of another tenant counted as the retry of its first.

**Fix.** An epoch names 4,096 pairs. The limit was low because a pinned epoch lasts for hours; after 2 minutes it now keeps
only the periods of the tenants that have pinned it, since no other can read it. Each pair has 8 fingerprints that no other can displace.

The controls were then `inconclusive` in 2 to 4 of 22 and 3 of 16 cases, in three runs. In the two whose reports were read, none waited for another tenant's refusal:
their histories were under 5 minutes old, or ended within the lateness bounds.

A filter of the refused tenants was rejected: all of them would still share one period, and so each other's delay.

**Cost.** About 13 KB of each node's memory for each refused pair, so up to 55 MB, and about as much in a checkpoint. Above
4,096 pairs, all tenants still wait, and their gap says why. A seal states its limit, so that earlier ones replay as before.

**Test.** `TestRefusalsOfManyTenantsCountForNoOther`, `TestRefusalsCountForOtherTenantsOnlyAboveMaxRefusalKeys`,
`TestOldEpochKeepsOnlyTheRefusalsOfItsPinningTenants`, `TestRefusalsOfOneTenantDisplaceNoFingerprintOfAnother`,
`TestGapAttributesRefusalsOnlyToARefusedTenant`.
