# A loss in the first points after an outage of the scraper gave no_anomaly

Status: fixed

- **Found by** a model developer. No release had it.
- **Symptom.** 45 to 65 s after scrapes resumed, a tenth of the usual requests gave `no_anomaly`.
- **Cause.** The check of the verdict leaves out the throughput of the time that is not yet delivered. After the gap, that was all of it.
- **Fix.** If the delivered part of the window has no known rate, the later points count. The result is `inconclusive` until the loss has enough points for a cause.
  So it is while no series has a second point, which gave `no_anomaly` in 0.5.0 too.
- **Test.** `TestALossInTheFirstPointsAfterAnOutageOfTheScraperForbidsNoAnomaly`, seen failing.
- **Cost.** After an outage that is longer than the window, a healthy service is `inconclusive` until its second scrape.
