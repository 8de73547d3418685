# The coverage of a churning tenant exceeds the memory budget

Found while profiling [instance churn](bug-instance-churn-exceeds-memory-budget.md). With 500,000 instances of one service
and a budget of 1 GiB, four concurrent clients of `GET /api/v1/origins` took a node past 1,365 MiB. Investigations and
retirements build the same views.

**Cause.** A partition view and its judgements take about 1,000 bytes for each instance, against 20 to 110 in a table, and
nothing reserves them. A view that exceeds the cache is built again for each epoch, so concurrent requests had one each.

**Partial fix.** A node serves one request of a tenant at a time among those without a cached view to start from. The lock
expires after 5 s, so that a stalled read does not block the others. The same workload then peaked at 981 and 1,007 MiB.

**Cost.** Those requests wait for each other: 7 to 13 s for four clients, on a loaded machine.

**Open.** Short instance names let the tables hold 1.5 million instances, and one listing then takes a node past 1,365 MiB.
Without any read, that workload peaked at 1,051 of 1,024 MiB in one run.
A service is judged from all its instances at once. A fix needs a smaller view, or a table limit on the number of origins,
which would also refuse tenants that are accepted today. Neither was tried.

**Test.** `TestOnlyFullBuildsOfOneTenantAreSerialized`, `TestLockOfAStalledFullBuildExpires`, and the expected failure
`TestViewOfAFullTableFitsInTheMemoryPool`.
