# Rule groups that record one metric name wait for each other

Status: open

**Found by** an independent model tester.

**Symptom.** One group for each service records and reads `job:http_errors:rate5m` with `job=~"svc-N(-canary)?"`. With 400 services, two
groups ran in a second. With 4,000, none ran, and the nodes exceeded their memory.

**Cause.** Only equality matchers showed that two groups share no series. So each group was upstream of every other.

**Fix.** In part: a regular expression with up to 64 values now separates groups too. `Matcher.SetMatches` does not suffice, because it
lacks optional parts. Groups that nothing separates, as with `svc-N-.*`, still form a complete graph. Dropping the order within a cycle would
end that, but would make the results of groups that really read each other depend on timing. What remains to try is one barrier for each
metric name instead of an edge for each pair, with the evaluations of a barrier under one epoch.

**Test.** `TestGroupsOfOneRecordNameDependOnlyOnSharedSeries`; `TestKnownBugGroupsWithUnboundedMatchersDependOnEachOther` is expected to fail.
