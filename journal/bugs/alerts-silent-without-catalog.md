# No alert fired without the catalog

Status: fixed

Found by an independent model tester. After a power loss every read got 503, and the nodes exported zeros. One such node
also masked `EpochstoreShardStale`, which takes a minimum.

**Cause.** Metrics were computed from an empty copy of the catalog.

**Fix.** A node without an epoch omits them. `EpochstoreCatalogUnavailable` fires on `epochstore_catalog_up` 0, and when
no node is scraped.

**Test.** `TestEveryInterfaceNamesTheAwaitedVoter`.
