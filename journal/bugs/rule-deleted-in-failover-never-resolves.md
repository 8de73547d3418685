# A rule that was deleted during a failover never resolved

Status: fixed

Found by an independent model tester.

**Symptom.** Its incident stayed open, Alertmanager got no resolution, and its series got no staleness marker.

**Cause.** Only a running evaluator noticed a deletion, and it ended after one attempt to send.

**Fix.** A deleted group runs until its state says that everything is delivered. After each change of a tenant's rules, and after a
failover, two nodes list the groups that have records but no definition, and end them. A tombstone in the catalog was rejected: it needs a
new command, a limit and a backup format, and would miss the groups that 0.5.0 has left.

**Cost.** Two counts of the tenant's evaluations for each change of its rules, and one read of each group that was deleted in the last 3
days. If all nodes die and the tenant has no file left, the search begins within 5 minutes of the first flush of its records.

**Test.** `TestEveryTransitionIsDeliveredThroughEditsAndFailures`, which kills all nodes.
