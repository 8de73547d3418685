# One request with staleness markers blocked a node's ingest

Status: fixed

Found by an independent model tester. A request with a 16 MB resource twice and 1.5 million staleness markers kept a
core busy for minutes, and other tenants got 429.

**Cause.** Each marker compared its resource with an equal copy. Meanwhile the request held all of the ingest memory.

**Fix.** The comparison is with the preceding rows' origin, which is the same memory. The series limit likewise hashes a
series once for consecutive samples. An [oversized batch](large-batch-never-admitted.md) leaves half of its class to
others. Packed numbers in JSON and the symbols of remote write now reserve what they expand to.

**Test.** `TestStalenessMarkersDoNotCompareTheirResource`, `TestOneOversizedBatchRunsBesideSmallOnes`,
`TestExpandingInputReservesItsMemory`.
