# A pause of chronic failures became their baseline

Status: fixed

- **Found by** an independent model tester.
- **Symptom.** 4% of the requests failed throughout, except for 100 s. The result was `cause_found`, "rose from 0%".
- **Cause.** `findHealthyCells` took any clean minute for the baseline, and all the rest for an outage.
- **Fix.** A clean interval is a pause if it is the lesser part of the baseline, and all the time before it, which must
  have more requests, has at least half of the failure share.
- **Limit.** Failures 10 points above the pause still count. Nothing tells them from the relapse of an outage that is
  older than the data, and missing that is worse. The result [states both](investigation-indistinguishable-causes.md).
- **Test.** `TestAnalyzeTakesNoPauseOfChronicFailuresForTheBaseline`. `TestAnalyzeFindsARelapseOfAFewFailures` is a control.
