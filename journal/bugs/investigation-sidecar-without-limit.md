# A sidecar without a limit hid full containers

Status: fixed

- **Found by** an independent model tester.
- **Symptom.** All servers went to 98% of 500 MB beside a sidecar with a constant 600 MB and no series of a limit, and the verdict was `no_anomaly`.
- **Cause.** Containers were separated only if the stated limits differed.
- **Fix.** They are also separated if any use is at 70% of equal limits.
- **Test.** `TestAContainerWithoutASeriesOfItsLimitHidesNoOther`, seen failing.
- **Cost.** Such a service has a read of its current rows, and of its earlier ones if its mean use has risen.
