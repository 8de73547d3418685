# One node's file deleted the history without a grace period

Status: fixed

Found by an independent model tester. One of three nodes had `retention: 1d` and `retention_grace: 0s`. When it later
led the catalog, 1,000 of 1,000 records were deleted.

**Cause.** The catalog took its leader's file, and nodes' files were never compared.

**Fix.** The catalog has the longest period and grace period of any member that is not lost. A member without a report
counts for the current policy, so a shorter one needs every node. The status names the nodes that differ. Keeping each
replaced policy's own grace period was rejected, because an operator could then never free space at once.

**Cost.** No retention gets shorter while a member runs 0.3.0, and a catalog leader of 0.3.0 still applies its own file.

**Test.** `TestCatalogRetainsWhatAnyNodeDoes`, `TestUnionRetainsWhatEitherPolicyDoes`.
