# A limited erasure masked arriving records outside its scope

Status: fixed

**Found by** an independent model tester (`erasure_masks_records_outside_its_scope`).

**Symptom.** Other services in one remote write 2.0 request, and other times in one OTLP resource, were masked for good.

**Cause.** `MaskPayload` masked a whole request or resource if one record was in the scope.

**Fix.** A resource is divided into runs of consecutive records on one side of the scope, each with its own copy of what they share. In remote write
2.0 a mask is a new symbol, so the old one can serve other series.

**Cost.** A batch whose records alternate across a bound repeats its resource. Above 64 MiB of such copies it gets 413.

**Test.** `TestOTLPRecordsOutsideTheScopeKeepTheirBytes`, `TestRemoteWriteSamplesOutsideTheScopeKeepTheirLabels`,
`TestForwardedLogsAreSelectedByTheirOwnService`.
