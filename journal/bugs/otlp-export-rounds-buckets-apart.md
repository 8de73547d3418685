# The exported buckets of a float histogram did not add up to its count

Status: fixed

Found by an independent model tester. `format=otlp` turned three buckets of 1.6 into 2, 2 and 2 with a count of 5, and
Prometheus refused the export.

**Fix.** The rounding error of each bucket is carried to the next, and a fractional count becomes their sum. Whole counts
are unchanged.

**Test.** `TestExportedBucketsAddUpToTheCount`.
