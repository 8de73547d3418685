# Figures contradicted the data

Status: fixed

- **Found by** an independent model tester.
- **Symptom.** Rejected calls counted as failed, and the rate of a worker with INTERNAL root spans was 0.
- **Cause.** Evidence queries used only the example's status keys, and omitted that kind.
- **Fix.** They group by all status keys, and select the INTERNAL root spans if those are the requests. A summary states
  the time of a baseline figure that covers under half of the baseline.
- **Test.** `TestFiguresCountNoRejectedCallAsFailed`, `TestFiguresCountInternalRootSpansAsRequests`.
