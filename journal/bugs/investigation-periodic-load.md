# Periodic backlogs and memory were causes

Status: fixed

- **Found by** an independent model tester.
- **Symptom.** The backlog of a batch that runs every 20 or 60 minutes "fell behind its queue", and a sawtooth of memory "exhausted a resource".
- **Cause.** Earlier runs were removed from the baseline as incidents, or averaged away in long cells. Queue delay had a baseline of 5 minutes.
- **Fix.** Such a symptom is compared with the last 3 hours. It is a note if episodes as high and as long reach back to the start of that time,
  and are periodic up to now. Memory that reached its limit does not count, because that process was killed.
- **Failed attempt.** The first rule gave `no_anomaly` for 97% of a limit after peaks of 85%, for a stuck partition beside a periodic
  one, and for the relapse of one incident with three stalls. Memory must now have been within 2%, each series is compared with
  itself, and the time before the current episode counts as a period (`TestAnalyzeFindsHarmThatIsUnlikeTheEarlierEpisodes`).
- **Test.** `TestAnalyzeTakesNoPeriodicBacklogForHarm`, `TestAnalyzeTakesNoSawtoothOfMemoryForExhaustion`.
- **Cost.** Up to six more reads for each such symptom. Stalls that began hours ago were a note too, so the start of the last
  27 hours must also have two episodes, and the data must span 110 minutes. A fault that has recurred alike for that long, or since the first record, remains a note.
- **A younger metric.** Those first episodes were searched at the service's first record, so a periodic backlog was a cause for a day after its
  exporter was added. They are now searched at the metric's (`TestAnalyzeTakesNoPeriodicBacklogForHarmIfItsMetricIsYoungerThanTheService`).
- **With the scan.** It saw only 3 hours, so older stalls became usual. A recurring backlog now extends the timeline to 26 hours, and large stalls in under
  2 hours of data are a fault (`TestAnalyzeTakesNoBacklogForUsualWithAnHourOfData`). Stalls as old as the data are a stated doubt.
