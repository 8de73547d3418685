# A running pod that has never delivered is not noticed

Status: open

**Found by** the developers.

**Symptom.** A window is covered although a pod with a `running` fact has delivered nothing.

**Cause.** Facts are only looked up for the instances that have records.

**Failed attempt.** A stated pod was assigned to the service with the name of its workload, and lagged after 2 minutes unless it was an instance of that service. That made
[healthy services lag for ever](running-fact-makes-healthy-service-lag.md), and was undone. A fix must know that no record of the tenant has the pod's name. That needs the pods
of each stream with watermarks, which shards do not keep, and the instances of all partitions.

**Cost.** None: the attempt was undone.

**Test.** `TestWindowIsIncompleteWithoutARunningPodThatHasNeverDelivered` is an expected failure.
