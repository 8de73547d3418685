# Rollup manifests were downloaded again for each partition

Status: fixed

**Found by** an independent model tester.

**Symptom.** After `rollups/` was deleted with 30 tenants, nodes downloaded about 10 GiB from a bucket of 22 MiB, and investigations hung.

**Cause.** `fillReplicas` looped over partitions outside and manifests inside, and relied on a cache that the manifests exceeded.

**Fix.** A pass loads each manifest at most once, and keeps the states of its own partitions. Swapping the loops was rejected: in a large
cluster a manifest has only one or two of a node's partitions, so their downloads would no longer overlap. That alone left 551 MiB,
because each waiting read makes a pass. So a replica also remembers the manifests that have no cell of its gaps.

**Cost.** A pass holds its partitions' states of all manifests in memory, and a replica the keys of the exhausted ones.

**Test.** `TestDownloadReadsAManifestOnceEvenIfNoCacheHoldsIt`, `TestManifestWithoutNeededCellsIsNotReadAgain`.
