# Copies of a cluster made the running nodes discard their state

Status: fixed

**Found by** an independent model tester.

**Symptom.** Copies of all directories ran as a separate cluster, and later reached the original. In 4 of 11 runs, the original lost its
catalog.

**Cause.** The copies kept the original's addresses as seeds for as long as they ran. A node discarded its disk on the word of any witness,
and each cluster remembers boots that the other lacks.

**Fix.** Saved addresses are seeds only until the catalog has others. A witness also sends its own boots. If each disk lacks what the other
remembers, which no rollback within one history can cause, neither is discarded, and the process that started later exits.

**Test.** `TestFormerCatalogAddressesStopBeingSeeds`, `TestCopiedClusterStopsWithoutDiscardingEitherDisk`.
