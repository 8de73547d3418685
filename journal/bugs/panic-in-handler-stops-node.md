# A panic in an RPC handler or over stored input stopped the node

Status: fixed

**Found by** an independent model tester, by reading. No input is known that panics.

**Symptom.** A bug in a step of an erasure would stop all nodes at once, and one over a stored rule would recur after every restart.
A recovered panic left only a log line.

**Cause.** Each RPC handler had to remember `RecoverPanic`, and three loops over stored input had none.

**Fix.** `rpc.dispatchCall` recovers once. So do the steps of an erasure, the building of a tenant's rule set, whose groups then keep
their alerts, and the posting of notifications. The status has the warning `internal_error` for an hour, and
`epochstore_admission_panics_total` counts. Panics that `net/http` recovers are not counted.

**Cost.** A node keeps running after such a panic. While a tenant's stored rules panic, its groups are suspended.

**Test.** `TestPanicOfHandlerFailsOnlyItsCall`, `TestPanicOverStoredRulesSuspendsTheirGroups`,
`TestPanicOfNotificationLeavesItUndelivered`, `TestStatusCountsPanicsByNode`.
