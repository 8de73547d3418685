# An OTLP export lost the buckets of native histograms, and the order of ties

Status: fixed

**Found by** an independent model tester.

**Symptom.** The median after an import was 0 instead of 4, and Prometheus refused the file. Four lines of a stack trace came out as 4, 2,
1, 3.

**Cause.** The buckets were in a private field, and ties were sorted by their bytes.

**Fix.** A native histogram becomes an exponential one, or an explicit one if it has custom buckets. Records sort by the key of all other
formats.

**Test.** `TestOTLPExportConvertsRemoteWrite`, `TestOTLPExportKeepsTheOrderOfEqualTimes`.
