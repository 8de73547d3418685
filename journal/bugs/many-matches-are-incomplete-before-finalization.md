# A limited erasure of over 256 matches is incomplete before `finalize-upgrade`

Status: open

**Found by** an independent model tester.

**Symptom.** At cluster version 5, `--cards --service checkout` with 300 numbers is `incomplete`. Release 0.5.0 gave `complete`.

**Cause.** Alerts of other services lose only the collected matches. Until finalization, the catalog must apply the limit of 0.5.0 to them, and has one flag for all omitted values.

**Attempts.** None in code. Sending no matches would leave them in those alerts under `complete`, and a higher limit would make the replicas of the catalog differ.

**Cost.** None: no fix was made.

**Test.** `TestMatchesOfALimitedErasureFitTheCatalogBeforeFinalization`, an expected failure.
