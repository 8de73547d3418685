# The pipeline error of a LogQL query varied under one snapshot

Status: fixed

**Found by** an independent model tester.

**Symptom.** The 400 of a metric query named different services from read to read.

**Cause.** The first block that failed ended the scan.

**Fix.** From cluster version 6, a block's partial result is its earliest error, and the coordinator reports the earliest of all. A message without the service would still have varied in its kind.

**Cost.** A query that fails scans its whole range.

**Test.** `TestScripts` with `testdata/line_order.txt`.
