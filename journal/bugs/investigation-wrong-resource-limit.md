# One limit stands for all containers of a service

Status: open

**Found by** an independent model tester (`investigation_wrong_resource_limit`).

**Symptom.** A container without a limit beside a sidecar with one "exhausts a resource". A full sidecar, or a lowered limit, gives `no_anomaly`.

**Cause.** `findLimit` returns one maximum for all containers, hosts and times. The rollups do not keep the container.

**Fix.** Not attempted. It needs the container as a label of the rollups, under a cluster version, or a read of rows by container wherever the limits of a
service differ. A limit that changes needs shares by cell, and a figure of the limit in the report.

**Test.** `TestKnownBugOneLimitStandsForAllContainers`, an expected failure.
