# A scale-down at a low rate was inconclusive

Status: fixed

Known from the design of origins. A host that was removed without a closure or a staleness marker stayed `silent`, and its service `inconclusive`,
for an hour, unless the request rate showed that the others took its share.

**Cause.** A removed host and one that is cut off both stop sending. The rate of the others differs by its share, which is within chance at a low rate.

**Fix.** The callers' client spans count the demand itself. If they matched the service's requests before the stop, their difference has next to no
noise: it stays the same after a scale-down, and rises by the host's share in a stall. A rise also overrules a rate that has stayed the same. Callers with
an instance that can have stalled are no evidence, since one cut can hide both the call and the request.

**Cost.** An investigation with stopped instances reads the operations of up to 16 callers for each check. The method `investigate.stops.2` replaces the first.

**Open.** Without traced callers in scope, only the rate is left. In a simulation of 1 of 10 hosts at 2 requests a second, with 20 minutes before the stop and
5 after it, the threshold that retires 1% of the hosts that are cut off retires 49% of the removed ones, if the demand is known to be constant. If it drifts by
3% in 5 minutes, that threshold retires 4% of those that are cut off, and 8% at 5 requests a second, which was
[a wrong answer](cut-off-host-is-retired-by-noise.md). `X-Source-Closed`, the agent and `epochstore origins retire` state the end.

**Test.** `TestCallsOfCallersTellAnEndFromAStall`. `TestScaleDownOfAThinlyUsedServiceIsRetired` is an expected failure.

**Since 0.5.0.** The instance is unaccounted, which permits `no_anomaly` while the rate has fallen by at most 10%, and a lifecycle fact ends it; see [bounds instead of successors](../coverage-bounds.md).
