# One batch with many services stopped all flushes

Status: fixed

Found by an independent model tester. After a batch with 600,000 services in random order, no shard flushed, and the
memtable limit was not enforced.

**Cause.** Each name was inserted into a sorted slice, in the one goroutine that also schedules flushes and measures the
backlog.

**Fix.** New names are sorted and merged. Releases run in the background, two at a time. The names count against the
[limit on tables](instance-churn-exceeds-memory-budget.md).

**Test.** `TestManyServicesInDescendingOrderAreMerged`.
