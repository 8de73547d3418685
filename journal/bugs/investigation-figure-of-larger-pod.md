# The stated use of a full pod is that of a larger one

Status: fixed

**Found by** an independent model tester.

**Symptom.** One pod is at 494 of 500 MB. The cause is right, but its figure is the 603 MB of healthy pods with a higher limit.

**Cause.** `PairLimits` scales the use of each host, but the evidence queries the maximum of all of them. Where one cAdvisor reports all pods,
the comparison of hosts does not separate them either.

**Fix.** If the limits differ, the symptom keeps the pod or host with the greatest share. The evidence selects it, and the figure names it.

**Test.** `TestTheFigureOfAFullPodIsItsOwn`, seen failing.

**Cost.** The figure of a pod that is newer than the baseline has no earlier level.
