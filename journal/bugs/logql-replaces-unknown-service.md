# A pushed `unknown_service` label is replaced

Status: open

**Found by** an independent model tester (`logql_differs_on_real_lines`).

**Symptom.** `{service_name="unknown_service:java"}` does not find a stream that was pushed with that label and `pod`.

**Cause.** The label is the service of the origin, which is then the pod's workload.

**Fix.** Not attempted. Pruning and the counts from rollups rely on the label being the stored service.

**Test.** `TestPushedUnknownServiceIsFoundByItsLabel`, expected to fail.
