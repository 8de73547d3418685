# Queue delay and missing spans vanished above 64 services

Status: fixed

- **Found by** an independent model tester.
- **Symptom.** `no_anomaly` with 70 other services, and the right verdict with 10.
- **Cause.** Only the details show that a service is a consumer, and neither fault moves the totals that selected
  services for details.
- **Fix.** `screenDetails` reports consumers and missing spans for every service. The number of measured queues grows
  from 4 to 256 as the span rate of the scope falls from 25,000 to 400 a second.
- **Cost.** See [the canary](investigation-missed-canary-large-fleet.md).
- **Test.** `TestAnalyzeMeasuresEachQueueOfALargeFleet`, `TestAnalyzeStatesMissingSpansInALargeFleet`.
