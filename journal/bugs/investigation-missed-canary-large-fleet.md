# A canary was missed above 64 services

Status: fixed

- **Found by** an independent model tester.
- **Symptom.** A version with 2% of the requests failed 30% of them, and the verdict was `no_anomaly`.
- **Cause.** Details were read only for services whose totals had moved.
- **Fix.** `screenDetails` tests the operations, templates and instances of every service in scope on the coarse
  timeline, and selects those with a symptom. The sample of a version is filtered by that version.
- **Cost.** One more read of the whole scope, of the detail tables; [measured](investigation-thin-services.md).
- **Test.** `TestAnalyzeFindsDilutedHarmInALargeFleet`.
