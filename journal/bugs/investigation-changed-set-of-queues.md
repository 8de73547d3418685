# The deletion of idle queues is a cause

Status: open

- **Found by** an independent model tester (`investigation_changed_set_of_queues`).
- **Symptom.** 12 topics without lag were deleted beside one that stayed at 500. The lag "rose from 37.7 to 511", although no series did.
- **Cause.** The mean of all series is tested, as in 0.5.0.
- **Failed attempt.** Without the mean, [the backlog of a new series was missed](investigation-queues-without-their-mean.md). Requiring a rise of the sum as well was not tried.
- **Test.** `TestKnownBugsOfTheMeanOfQueues` is the expected failure.
