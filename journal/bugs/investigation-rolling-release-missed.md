# A rolling release was not named

Status: fixed

- **Found by** an independent model tester. 0.3.0 blamed any rollout that contained the onset.
- **Symptom.** A release over 1 to 7 minutes that skipped a step, lost requests, delayed messages or sent invalid calls
  was not the cause. The skipped step could give `no_anomaly`.
- **Cause.** Blame needs a comparison of versions, and absences and queue delay had none. A caller's version was not
  among the compared keys if the old one had few spans. The ramp counted as the bursts of a template.
- **Fix.** An absence is the release's if the share of updated instances explains it better than a step does. Messages
  are read during the rollout and compared by version. Versions are always compared. The variance of a template is also
  estimated without the minutes around the onset.
- **Cost.** One more read of messages for a delayed consumer that has a rollout.
- **Test.** `TestAnalyzeBlamesARollingReleaseOnlyIfItAloneHasTheFault`, with a fault of all versions as the control.
