# An agent's signals retired each other

Status: fixed

Found by an independent model tester. A host that was cut off for 2 minutes gave `no_anomaly` with none of its 1,000
errors stored. At 40 s, its caller's harmless release was blamed.

**Cause.** Each signal had its own session, and any later session of a source superseded all its streams. So did one
direct batch from the host.

**Fix.** Only a stream of the same signal supersedes another, and only one with watermarks supersedes one with
watermarks. Readers apply that at once. Spills apply it from cluster version 4, and until then mark what they forget.

**Cost.** A stream with watermarks that its source abandons needs `origins retire`. A spill has a new field.

**Test.** `TestASessionSupersedesOnlyItsOwnSignal`, `TestSpillAwaitsEachSignalOfASource`.
