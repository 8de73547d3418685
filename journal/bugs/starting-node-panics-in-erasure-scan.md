# A starting node panicked in the scan of an erasure

Status: fixed

**Found by** the developers, in a fault test.

**Symptom.** `TestScanMissesNoRowAmongKillsMergesSplitsAndLateBatches` failed intermittently: a restarted node logged a nil dereference in a request.

**Cause.** A node serves scans before it has created its PromQL parser. Slightly later, it would have cached a masker without the tenant's rule files, since it had no catalog yet.

**Fix.** A node refuses scans until it has registered. The coordinator repeats them.

**Cost.** None.

**Test.** `TestStartingNodeRefusesAScan`, which failed without the fix.
