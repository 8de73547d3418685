# Cached evidence crossed finalize-upgrade

Status: fixed

**Found by** an independent model tester.

**Symptom.** Of two pins with the same rows in a window, one from before the command and one from after it, the second got the evidence of
the first, which did not replay.

**Cause.** The key of the investigations' cache identified the rows, but not the cluster version, which selects the rules of a query.

**Fix.** The key has the cluster version.

**Test.** `TestCachedEvidenceDoesNotCrossClusterVersions`.
