# A return to the usual level was harm

Status: fixed

- **Found by** an independent model tester, as leads, and by a replay of the live fleet.
- **Symptom.** Memory that refilled to its usual 90% after a restart, a heap before its collection and the end of a
  25-minute surge were causes. A counter that lost 98% over 15 minutes gave `no_anomaly`. A crashed consumer could be
  missing from the scope.
- **Cause.** The baseline was the exception, or the first part of the ramp. A silent service was searched for only if it
  had stopped before the current window.
- **Fix.** Memory and a request rate are also compared with their median over the 90 minutes before the onset, and a heap
  with its peak. The low level of a counter excludes the falling end of its baseline. Every silent service is searched for.
- **Test.** `usual_levels_test.go` and `TestAnalyzeAddsAConsumerThatWentSilentInTheCurrentWindowToTheScope`. The refills with and
  without a limit, the second collection, the surge, the gradual loss and the consumer each fail without their fix.
