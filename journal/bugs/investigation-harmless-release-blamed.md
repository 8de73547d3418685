# A harmless release was blamed

Status: fixed

- **Found by** an independent model tester.
- **Symptom.** After a scale-out, for rejections or lost traffic that all versions had, and for errors of all hosts when
  the version was an image tag.
- **Cause.** Any later instance extended a rollout by up to 10 minutes. An empty comparison of versions counted as
  confirmation, and two comparisons knew only `service.version`.
- **Fix.** `judgeRollout` alone blames or clears a release that is not a separator. While older versions serve, it needs
  their counts, which every comparison now takes from the `version` field; repeated calls have their own. Otherwise both
  onsets must agree at 10 s. A release that it neither blames nor clears is an observation.
- **Cost.** Up to two more queries for each cause. Lost throughput during a partial rollout has the kind `service` or
  `traffic`. A release that replaces every instance within 30 s of an unrelated fault is still blamed: its records equal
  those of a bad release.
- **Test.** `release_test.go`, from `TestAnalyzeDoesNotBlameAReleaseForAFaultBeforeAScaleOut` to
  `TestAnalyzeBlamesACanaryOnlyIfItAloneRepeatsItsCalls`.
