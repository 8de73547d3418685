# An OTLP export turned an exemplar into a counter reset

Status: fixed

**Found by** an independent model tester.

**Symptom.** Prometheus read an increase of 1,044 instead of 10 from an export.

**Cause.** A remote write exemplar without a sample is a row without a value, which was exported as a point.

**Fix.** Such exemplars move to the next point of their series, and rows without a value are omitted. Marking them `NO_RECORDED_VALUE` was
rejected, since that ends the series.

**Test.** `TestOTLPExportConvertsRemoteWrite`.
