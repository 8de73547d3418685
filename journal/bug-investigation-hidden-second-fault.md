# An inherited fault hid a later one of the service itself

- **Found by** an independent model tester.
- **Symptom.** A callee had been 1 s slower for 400 s when its caller's own time went from 20 to 220 ms. Only the callee was named.
- **Cause.** The further step was searched in the totals, where it is below the threshold.
- **Fix.** The time and the failures of the requests, less those of their calls, are searched too. The totals must rise by a third as much, which
  they do not when a circuit breaker opens, and a sample of traces must show the service's own spans.
- **Test.** `TestAnalyzeFindsAnOwnFaultDuringALargerInheritedOne`.
- **Not decidable.** An own delay that starts with the inherited one is the same data as waiting for a thread that the slow calls hold.
