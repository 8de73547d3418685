# A limit counts after its series has ended

Status: fixed

**Found by** an independent model tester, as a regression of [the pairing of limits](investigation-wrong-resource-limit.md).

**Symptom.** After a rollout had removed a limit that only kube-state-metrics reports, a use above the former limit "exhausts a resource". So did a pod
without a limit beside pods with one.

**Cause.** Cells without a point had the preceding limit for any time, and a host without a series of its limit had that of the other hosts.

**Fix.** `iterateLimits` ends a limit after 6 minutes without a point, or twice its interval. Where limits are reported by host, a host without one has none.

**Test.** `TestALimitEndsWithItsSeries`, which failed without the fix.

**Cost.** The earlier points are also read if a resource is at a limit that no current point of its host states. Limits that are over 6 minutes later
than the use do not count.
