# Late records became a cause

Status: fixed

- **Found by** an independent model tester.
- **Symptom.** With a signal 45 s late, a healthy callee "gave no valid response", healthy hosts were blamed, traffic
  "fell", and a callee was "unavailable".
- **Cause.** Four rules took missing records for evidence, and only one asked for the coverage.
- **Fix.** `removeUndeliveredCandidates` drops a candidate whose calls lack a handler that has not been delivered, if
  the callee demonstrably responds; a crash keeps its cause. A fall of a counter needs 30 s of delivered cells. Failures
  confirm the silence of a callee only if recorded calls to it fail. The first attempt counted the last successful calls
  before a crash as responses, and lost 4 of 11 simulated crashes.
- **Cost.** Such a cause is named once the spans arrive.
- **Test.** `TestAnalyzeBlamesNoCalleeWhoseSpansAreLate` and the others of `delivery_test.go`,
  which also covers the services list.
