# A burst at a leader's restart was not limited

Status: fixed

Found by an independent model tester. All of a 20x burst was admitted after the restart of the shard's leader, against
14 to 19% without one. A lasting burst became the normal load within 5 minutes, whatever it cost other tenants.

**Cause.** A new leader learned the normal rates and latency from its first 2 s. The normal rate followed whatever was
stored.

**Fix.** From cluster version 4, a leader sends both to the other voters every 2 s, and a successor continues from them.
The normal rate of a limited tenant falls back while commits take 25 ms longer than normal.

Each node also saves that history every 10 s, and the active series of `max_series` every minute, which a restart of all
nodes had reset.

**Remaining.** Each side of a partition admits a tenant's whole configured rate. A side cannot tell a partition from
failed nodes, whose share it must take over.

**Test.** `TestLimitsSurviveARestartOfAllNodes`,
`TestNextLeaderLimitsABurstFromItsFirstBatches`, `TestLastingBurstStaysLimitedWhileItDelaysOtherTenants`.
