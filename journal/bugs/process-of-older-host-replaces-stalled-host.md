# A job or a restart on another host retired a stalled host

Status: fixed

**Found by** an independent model tester.

**Symptom.** One of ten hosts stalled while it failed. It was `retired`, with `no_anomaly` and no gap, if a process of the service ran for 10 s and exited
without a closure, if another host restarted its process, or if that host sent its first log without `process.pid`.

**Cause.** Every open instance counted as running, also a `silent` or `idle` one. And every new instance counted as a further process, although the
one that it had restarted needs no successor once it is `idle`.

**Fix.** A `silent` instance is not running. An instance on an older host succeeds that of another host only if it is a further process: it names a process,
is no restart, and is not `idle` after a short life. A stopped instance takes its own restart first. A short-lived instance has the run time of its successor
after any pause, so that a rollback some minutes after a crash ends both once it has run for 5 minutes.

**Rejected.** Letting no instance of an older host succeed another host's. If `host.name` is the Kubernetes node, most pods start on such a host. Taking
every `idle` instance for ended would leave each replaced pod `silent` that has a process which logs only at its start and end.

**Cost.** Until then, the first of those two is `silent`. If each new pod of a rollout takes the node that another has just left, `host.name` is the node, and the rollout lasts over 5 minutes, its last
old pod needs the evidence of a scale-down. The origins are those of a rolling restart during a stall.

**Open.** For the 2 minutes in which a job is still `current`, it has the origins of a thinly used replacement, and counts as a scale-out does.
A host that leaves a gateway with watermarks counts as new, because that stream keeps one hash for each service. Telling it from a new host needs every host
in each such batch and stream, a change of the format that was not tried. Refusing all new hosts beside such a gateway would leave each rollout `silent`.
A new source with watermarks that names no host, or only the stalled one, has the batches of a replacement's agent. A new pod with two instances, such as its
SDK and its log files, succeeds two; counting hosts instead would leave a pod `silent` whenever two replacements share a node. No code was tried for those.

**Test.** `TestProcessesOfAnOlderHostSucceedNoStalledHost`. `TestHostThatLeavesADeclaringGatewaySucceedsNoStalledHost` is an expected failure.

**Since 0.5.0.** No instance succeeds another any more. A stopped one is listed as unaccounted, with a bound on its traffic; see [bounds instead of successors](../coverage-bounds.md).
