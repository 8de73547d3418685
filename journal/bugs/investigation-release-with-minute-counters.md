# A bad release was ruled out if its counters had a point every minute

Status: fixed

- **Found by** an independent model tester.
- **Symptom.** With the default interval of 60 s, the release was ruled out in 33 of 40 runs. 0.3.0 named it in 31.
- **Cause.** A new process's first cumulative point dates the rollout, but only its second has an increase. The release seemed to have served a minute without harm.
- **Fix.** `estimateDetectionDelay` adds the counter's interval. The release is named in 20 of 20 runs.
- **Cost.** A harmless release up to one interval earlier than before counts as coincident with a fault. The summary says that only the time links them.
- **Test.** `TestAnalyzeBlamesAReleaseWhoseCountersHaveAPointEveryMinute`.
