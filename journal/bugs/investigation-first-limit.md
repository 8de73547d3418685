# A first limit that a container already fills is missed

Status: open

**Found by** an independent model tester.

**Symptom.** Pods that use 490 MB get a first limit of 500 MB, and the verdict is `no_anomaly`.

**Cause.** `measureLoad` compares the use before the first limit with the last one, so that the share is constant.

**Attempts.** None yet. A share of 0 would be right after a stated limit of 0. Without a series, the data is the same as that of a new exporter of limits.

**Test.** `TestKnownBugAFirstLimitIsNoChange` is the expected failure.
