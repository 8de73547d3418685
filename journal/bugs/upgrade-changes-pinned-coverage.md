# Replicas converted the state of 0.2.0 differently

Status: fixed

Found by an independent model tester. After an upgrade in which one node stopped a flush earlier, one snapshot had two
or three coverages.

**Cause.** An old table and the old batches that it summarizes gave different origins.

**Fix.** A converted origin depends only on its first time and its stream's watermark, and an old batch advances all
services of its stream, as the old table did.

**Cost.** None. Tables that 0.3.0 has already converted stay as they are.

**Test.** `TestConversionIsIndependentOfTheFlushedIndex`.
