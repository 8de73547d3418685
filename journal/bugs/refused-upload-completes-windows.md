# A 429 during an upload did not hold coverage back

Status: fixed

An independent model tester found it by reading the code. It was not reproduced on a cluster.

**Cause.** `Ticket.Grow` returned its refusal directly, so the catalog did not learn of it. It also lacked the jitter of
`Retry-After` and the count in the refusal metric.

**Fix.** It refuses through the same function as `Admit` and `Write`.

**Test.** `TestTicketReportsARefusalToGrow`.
