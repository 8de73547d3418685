# One limit stands for all containers of a service

Status: fixed

**Found by** an independent model tester (`investigation_wrong_resource_limit`).

**Symptom.** A container without a limit beside a sidecar with one "exhausts a resource". A full sidecar, or a lowered limit, gave `no_anomaly`.

**Cause.** `findLimit` returned one maximum for all containers, hosts and times. The rollups do not keep the container.

**Fix.** Each cell has its own limit. If the limits of a service differ, or a symptom rests on a limit, its owner reads the points of the current window, and
`PairLimits` divides them by container and host. Only if that changes anything, and a container is near its limit, are the earlier points read. A lowered limit
is a figure of the report, and its hosts are compared by that limit: compared by their unchanged use, noise named one of them.

**Test.** `TestMemoryIsPairedWithTheLimitOfItsContainer` and `TestCPUTimeIsPairedWithTheLimitOfItsContainer`. Two of their cases were expected failures before.

**Cost.** Reads of rows for each examined service with a sidecar. Above 64 services, such a service is examined only if its mean use has risen, or its mean
limit has fallen, by 5%, so a small sidecar beside a large container can still be missed there.
