# A memory refusal depended on the layout of parts (partly open)

**Found by** a review of the code.

**Symptom.** Under one snapshot, `sum(m)` got 422 while its series were in 20 flushed parts, and 200 after their merge.

**Cause.** Each series of each block costs 160 bytes and its labels. The responses of all nodes to one batch of a scan also counted against the
request. A native aggregate gave up after 16 steps, and kept 1,024 groups beyond its page whatever their size.

**Fix.**

- `Reader.Run` repeats a PromQL request that exceeds its limit. The second attempt merges the chunks of each series into one, sorted and
  encoded again, as they arrive. Its scans have a limit of their own and small batches. Only that attempt refuses. The first reserves a quarter
  more than its packed samples, so that it does not answer what the second would refuse.
- Any scan divides a batch whose responses exceed the limit.
- A native aggregate takes as many steps as it needs, and discards later groups above 2 MiB.

**Cost.** A refusal, and an answer near the limit, scan twice and encode the samples several times. An aggregate with very large groups can
read its rows hundreds of times, until its timeout.

**Tests.** `TestMemoryRefusalDoesNotDependOnTheLayout`, `TestScanAsksFewerNodesAtOnceIfMemoryIsShort`,
`TestAggregateIsReadInAsManyStepsAsItNeeds`. `TestRandomQueriesAgreeWithPrometheus` compacts in one layout of most queries.

**Open.** `TestRefusalOfARateDoesNotDependOnTheLayout` is expected to fail.

- An instant `sum(rate(…))` reads digests, which are far smaller than samples, but cannot combine parts that overlap in time. Charging digests
  like samples would make the refusal uniform, by refusing the long windows that digests exist for. The remedy is to evaluate samples in
  several passes over partitions of the series, which every evaluator would have to support.
- Exemplars are not compacted. A wildcard grouping needs all values of an attribute to apply its limit of 1,000, so it has no steps.
- The refusal comes as soon as the samples so far exceed the limit. Samples with gaps can pack worse than all of them, and a single
  block must fit too, so the last percent of the limit can still differ.
