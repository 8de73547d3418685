# The status was safe one failure before all reads stopped

Status: fixed

Found by an independent model tester. The catalog, or a shard, had only two voters up.

**Cause.** The assessment did not know the catalog's voters, and a shard's missing voter left `safe` true.

**Fix.** Status and metrics use the leader's observations. Any group with fewer than three sound voters is unsafe and
counts in `under_replicated`.

**Test.** `TestCatalogVoterIsNeitherRemovedNorIgnored`, `TestAssess`.
