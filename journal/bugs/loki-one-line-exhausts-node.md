# One log line exhausted a node in LogQL

Status: fixed

**Found by** an independent model tester.

**Symptom.** `| json` on 1,000 fields under a key of 1.5 MB took 1.5 GB. A map attribute with 100,000 fields took 50 s, despite a
disconnect.

**Cause.** Each flattened name copied its prefix, and each attribute searched all earlier labels without yielding.

**Fix.** A flattened name has at most 1 KiB, which is Loki's default limit. Beyond 64 labels the reader uses a hash set, reserves memory and
yields.

**Test.** `TestFlattenedNamesAreBounded`, `TestLineWithManyAttributesObservesCancellation`.
