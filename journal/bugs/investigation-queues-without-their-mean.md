# A new queue hid its backlog, and usual bursts were causes

Status: fixed

- **Found by** an independent model tester. No release had it.
- **Symptom.** A new series with 30,000 messages gave `no_anomaly`. An ordinary burst in one of 20 to 60 topics was a cause in 4 of 8 requests.
- **Cause.** [An earlier fix](investigation-sum-of-queues-and-pools.md) tested each queue against only its own history, and no longer tested their mean.
- **Fix.** The mean is tested as in 0.5.0. Only without a shift of it is each queue tested, and its rise must exceed the sum of the backlogs that the queues have drained.
- **Test.** `TestABacklogIsComparedWithTheOtherQueues`, seen failing.
- **Cost.** A cause that the mean shows does not name its queue. Beside a large constant backlog, a rise of under 50 messages for each queue of the metric is missed. A forgotten consumer group whose lag grows is the same data as a stuck one.
