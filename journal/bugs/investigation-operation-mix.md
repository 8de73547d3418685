# Fewer health checks, or more slow requests of one kind, were a cause

Status: fixed

- **Found by** independent model testers.
- **Symptom.** Each operation kept its durations, but the service "is slow" or "handles fewer requests": after a scale-in or a filter removed
  health checks, when a client asked for more reports, or when a bot's rejected requests ended.
- **Cause.** Only the typical duration of the whole service was corrected for the mix. The tests of hosts and versions, of the share of slow requests,
  of histograms and of the rate were not.
- **Fix.** For spans, a rise is refuted if the operations' baselines in the new mix account for it. The rollups lack the operations of each host, so a
  host that is no slower than the requests other than health checks needs a sample to confirm it. For a histogram, `isRouteMixChange` reads the mean of
  each route. A fall of the rate is refuted if the successful requests other than health checks keep three quarters of theirs.
  False causes in the testers' scenarios fell from 33 of 48 to none.
- **Cost.** Two queries for each latency or lost rate in a metric. Health checks are recognized by their whole path, so not under
  a prefix such as `/orders`; a first pattern took `POST /orders/{id}/ready` for one. Quantiles are not corrected.
- **Test.** `TestAnalyzeDistinguishesFewerHealthChecksFromASlowdown` and the others of `operation_mix_test.go`.
