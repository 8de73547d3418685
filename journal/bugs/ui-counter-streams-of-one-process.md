# Charts and evidence merged counters that differ only in their resource or scope

Status: fixed

**Found by** an independent model tester.

**Symptom.** Two counters of one process, which grew by 1/s and 100/s and differed in a resource attribute, were drawn as 1/s. The evidence
of an investigation had the same mistake.

**Cause.** No field of the query API told such streams apart, and both took the greatest value of a group.

**Fix.** The field `resource_hash` identifies the resource and the scope, and both group by it. A task of an unfinalized cluster can run on
0.3.0, so there it stands for `scope`.

**Test.** `TestChartsSeparateResourcesAndKeepBurstsInTheirStep` and `TestCountersOfDifferentResourcesAreSeparateStreams`.

The browser test was seen failing without `resource_hash`.
