# A new pod or a harmless release was blamed for the change of a counter

Status: fixed

- **Found by** a model, in testing the [previous fix](investigation-named-counter.md), and an independent model tester.
- **Symptom.** A named counter fell on all hosts, and the cause was a pod that had restarted, a canary, or a release minutes earlier. A release that followed
  the rise of a named or failure counter was also blamed.
- **Cause.** The baseline of a new instance was the total of the service, so it always seemed to have fallen most. Each increase was divided by the
  whole window, although a replaced pod has only a part of it, and an export every minute covers one or two intervals of a short one.
- **Fix.** An instance's rate is that between its own first and last point, and a new one is compared with the mean. This replaces the rule that left
  replaced pods out. In 4,230 generated cases, which informed the rule, a wrong host or release was named in 48 instead of 1,119.
- **Failed attempts.** Without a higher threshold for the single interval of a replaced pod, its noise cleared 8 of 90 bad releases. Dividing deltas by the whole
  window cleared 57 of 90. While one new pod succeeded any number of stopped ones, a dead host beside a replaced one was not named.
- **Later.** Of the 48, 42 named a host instead of the canary's version. Hypotheses now compete, and
  `TestAnalyzeNamesTheVersionOfACanaryThatAloneChangesACounter` has the version in 24 of 24 such cases. The 4,230 were not run again.
- **Test.** `TestAnalyzeBlamesNewPodsForACounterOnlyIfTheOthersKeepTheirRate` and the others of `instance_rates_test.go`.
