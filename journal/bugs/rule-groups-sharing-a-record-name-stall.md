# Rule groups that record one metric name waited for each other

Status: open

**Found by** an independent model tester.

**Symptom.** One group for each service records and reads `job:http_errors:rate5m` with `job=~"svc-N(-canary)?"`. With 400 services, two
groups ran in a second. With 4,000, none ran, and the nodes exceeded their memory.

**Cause.** Only equality matchers showed that two groups share no series. So each group was upstream of every other, with a list entry for each pair.
Each then polled ten times a second, and waited for an epoch with the samples of its predecessor.

**Fix.** In part. Regular expressions separate groups by their values, prefixes and suffixes. `.*svc-N.*` separates none, because one value can match two of those. Such groups
still run in order, but a pair takes one bit, a group sleeps until its predecessor has advanced, and it waits for an epoch only if it selects one of the new samples.

Dropping the order within a cycle was rejected, because the results of groups that really read each other would depend on timing. An exact intersection of
the expressions was not built: it would run for each of 25 million pairs, on every node.

On a busy machine, 4,000 groups with `svc-N-.*` now run, and 400 with `.*svc-N-.*` are on time. 4,000 of the latter stay within 660 MiB, but had only 1,278
evaluations of rules in their first minute. What remains to try is to evaluate them concurrently, and to repeat one that selects an earlier sample that its epoch lacked.

**Cost.** None.

**Test.** `TestGroupsOfOneRecordNameDependOnlyOnSharedSeries`, whose case `svc-N-.*` was an expected failure, and those in `upstream_test.go`.
`TestKnownBugGroupsWithInfixMatchersRunInOrder` is expected to fail.
