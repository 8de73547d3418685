# One late stream delays the alerts of every service

Status: open

**Found by** an independent model tester. 0.5.0 does not have it.

**Symptom.** A stream of another service on another host was 30 or 50 s late, and the rule `depth{job="ontime"} > 0` lagged by as much, against 2 to 4 s. Beside a stream that stalled for 85 s,
a page came 83 s after its onset, against 10 s.

**Cause.** Rules wait for `CoveredWithoutStops`, which includes the [wait for every stream with watermarks](complete-window-ignores-lagging-source.md), because a pod of the service can have started on the late host.

**Fix.** None was built. Omitting that wait for rules would restore the former delay, but also the former wrong answer: an evaluation that counts as complete would lack the records of such a pod, and its
recorded samples [are never corrected](incomplete-samples-stay-low.md). A fix has to fire alerts early, and record samples and resolve alerts only after the wait, which takes two evaluations of one time.

**Cost.** Rules that read a signal are as late as the tenant's latest stream of it with watermarks, by at most 2 minutes or `max_wait`.

**Test.** `TestLateStreamDelaysNoRuleOfAnotherService` has the expected failure, on the time for which rules wait.
