# A misdated onset blamed or cleared a release

Status: fixed

- **Found by** an independent model tester.
- **Symptom.** A release was blamed for a fault that began 40 minutes after it. One whose requests hung for 60 s was
  ruled out.
- **Cause.** Onsets were compared in cells of up to a day, and a span counts at its end.
- **Fix.** `refineOnsets` reads ever shorter cells around the onset of each candidate and of the nearby rollouts, down
  to 10 s; the samples start there. A release between a distant baseline and the current window is dated on a timeline
  that covers that time. The allowed delay includes the duration of the bad spans. The first attempt searched only the
  onset's own cell, and missed an onset at the end of the longer cell before it.
- **Cost.** Up to three reads of one service for each candidate or rollout that is over 10 minutes old.
- **Test.** `TestAnalyzeDatesAnOldOnsetBeforeItJudgesARelease`,
  `TestAnalyzeBlamesAReleaseWhoseRequestsHangUntilATimeout`.
