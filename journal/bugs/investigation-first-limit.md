# A first limit that a container already fills is missed

Status: fixed

**Found by** an independent model tester.

**Symptom.** Pods that use 490 MB get a first limit of 500 MB, and the verdict is `no_anomaly`.

**Cause.** `measureLoad` compares the use before the first limit with the last one, so that the share is constant.

**Fix.** Before its first limit, a use counts as at most the share from which it is contended. A share of 0 would let the warm-up of a new pod look like a leak.
The limit is the first after a stated 0, or if its series starts with its pod. A series that starts later than its pod stays no change, because a new exporter gives that data.

**Test.** `TestAFirstLimitThatIsFilledIsACause`, seen failing. `TestANewExporterOfLimitsIsNoCause` has the opposite.

**Cost.** The rows of a service at 88% of its limit are read for as long as the start of that series is on the timeline.
