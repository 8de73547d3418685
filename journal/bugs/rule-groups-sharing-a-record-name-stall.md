# Rule groups that record one metric name waited for each other

Status: fixed

**Found by** an independent model tester.

**Symptom.** One group for each service records and reads `job:http_errors:rate5m` with `job=~"svc-N(-canary)?"`. With 400 services, two
groups ran in a second. With 4,000, none ran, and the nodes exceeded their memory.

**Cause.** Only equality matchers showed that two groups share no series. So each group was upstream of every other, with a list entry for each pair.
Each then polled ten times a second, and waited for an epoch with the samples of its predecessor.

**Fix.** Regular expressions separate groups by their values, prefixes and suffixes. `.*svc-N.*` separates none, because one value can match two of those. Such groups
still run in order, but a pair takes one bit, a group sleeps until its predecessor has advanced, and it waits for an epoch only if it selects one of the new samples.

Dropping the order within a cycle was rejected, because the results of groups that really read each other would depend on timing. An exact intersection of
the expressions was not built: it would run for each of 25 million pairs, on every node.

**Cost.** None. Groups that nothing separates are limited to one evaluation at a time, and to two a second if each does read the one before.

**Test.** `TestGroupsOfOneRecordNameDependOnlyOnSharedSeries`, whose case `svc-N-.*` was an expected failure, and those in `upstream_test.go`.
