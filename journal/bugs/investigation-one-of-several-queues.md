# One stuck queue is missed beside many or bursty ones

Status: open

- **Found by** an independent model tester (`investigation_one_of_several_queues`).
- **Symptom.** A topic grows to 1,200 beside 40 idle ones, or to 30,000 beside a batch topic or one that was purged, with `no_anomaly`.
- **Cause.** The mean dilutes it, as in 0.5.0. The test of each queue needs a rise beyond the usual variation of all together.
- **Failed attempt.** Against only its own history, such a queue was found, but [usual bursts were causes](investigation-queues-without-their-mean.md). So was a rise by 75 in one of 21 queues with the greatest variation instead of the sum.
- **Test.** `TestKnownBugsOfTheMeanOfQueues` is the expected failure.
