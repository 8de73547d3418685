# The backlog of one topic was missed

Status: fixed

**Found by** an independent model tester (`investigation_backlog_of_one_topic`).

**Symptom.** Messages of a topic with 5% or 20% of the traffic waited 240 s, and the verdict was `no_anomaly`. Near 40%, the quoted delay was that of the
healthy topic.

**Cause.** All messages of a consumer were pooled.

**Fix.** The delays of each operation and each host are scanned too, and the quoted message is a delayed one. Topics that share a span name, and partitions
of one host, are still pooled. In a large tenant, the producers were searched for only the first 16 messages, which could lack a topic, so each operation
now has a probe.

**Cost.** The delays are scanned again for each operation and host, and a large tenant searches for the producers of up to 32 messages instead of 16.

**Test.** `TestTheBacklogOfOneTopicIsFound` and `TestTheProducerOfARareTopicIsFoundInALargeTenant`.
