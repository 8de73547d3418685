# A pushed `unknown_service` label is replaced

Status: open

**Found by** an independent model tester (`logql_differs_on_real_lines`).

**Symptom.** `{service_name="unknown_service:java"}` does not find a stream that was pushed with that label and `pod`.

**Cause.** The label is the service of the origin, which is then the pod's workload.

**Fix.** Partial. From cluster version 6, a matcher that names `unknown_service` also applies to the pushed value.

**Open.** Results and label filters still have the workload. Counts by `service_name` come from rollups, which know only the stored service, so another label would differ between them and a scan.
Storing the pushed name as the service would separate a pod's logs from its spans in investigations.

**Cost.** Such a matcher opens the parts of all services and uses no rollups, and its rule waits for all services.

**Test.** `testdata/unknown_service.txt`, seen failing. `TestPushedUnknownServiceKeepsItsLabel` is expected to fail.
