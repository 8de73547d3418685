# The coverage of a churning tenant exceeded the memory budget

Status: fixed

Found while profiling [instance churn](instance-churn-exceeds-memory-budget.md). With 1.5 million instances of one service
and a budget of 1 GiB, one `GET /api/v1/origins` took a node past 1,365 MiB. Investigations and retirements build the same views.
Without any read, that workload peaked at 1,051 of 1,024 MiB in one run.

**Cause.** A partition view and its judgements take about 1,000 bytes for each instance, against 20 to 110 in a table, and
nothing reserved them. The merge of a table's origins held over 10 times their encoded size.

**Fix.** The build of a view stops once it would exceed the cache. Such a partition is judged in steps of some services each, of only
those that the request selects, and each step waits for its memory. The result is that of one view. Large change logs are reserved and
allocated once, and a merge joins a large list in up to 16 passes. A node still serves one request of a tenant at a time among those
without a cached view.

With four concurrent listings of 1.5 million instances, the nodes peaked at 952 MiB if those were of one service, and at 953 MiB if of 400,
which were listed in 1 to 4 s. One run each, on a loaded machine.

**Failed attempt.** Reserving the views alone left a peak of 1,149 MiB, from the merges of spills and the growth of change logs.

**Cost.** A service is judged from all its instances at once, so one with over 107,000 for each GiB gets 400 in any request that includes it.
Up to 500,000 were answered before, at the edge of the budget. A merge of over 1 MiB decodes its input several times.

**Test.** `TestViewsOfALargePartitionAreReserved`, `TestStepsOfALargePartitionGiveTheResultOfOneView`,
`TestJoinRunsBuildsAFractionOfALargeInputAtATime`, `TestOnlyFullBuildsOfOneTenantAreSerialized`, `TestLockOfAStalledFullBuildExpires`.
The last fails if the lock does not expire, and if an expired holder releases it.
