# Ingest needed the bucket once a batch index was cold

Status: fixed

Found by an independent model tester. In a bucket outage after a restart, new logs without a time got 503.

**Cause.** Their lookup reads all untimed index files, which had moved to the bucket.

**Fix.** Every replica [keeps those files](batch-index-blocks-writes.md).

**Test.** `TestRestartedReplicaTakesNewBatchesWithoutTheFileStore`.
