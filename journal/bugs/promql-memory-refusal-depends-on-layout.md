# A memory refusal depended on the layout of parts

Status: fixed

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

**Second fix.** Three more cases depended on the layout.

| Case | Fix | Test |
|---|---|---|
| An instant `sum(rate(…))` reads digests, which are far smaller than samples, but cannot combine parts that overlap in time. | The second attempt aggregates the samples in passes over subsets of the series, and keeps only the groups. | `TestRefusalOfARateDoesNotDependOnTheLayout` |
| Exemplars were not compacted. | They are. | `TestRefusalOfExemplarsDoesNotDependOnTheLayout` |
| A random half of a steady counter's samples packs many times worse than all of them, and the samples so far decided. | The second attempt completes one subset of the series at a time. Only complete series count. | `TestRefusalOfRegularSamplesDoesNotDependOnTheLayout` |

Each pass repeats the scan, so a [refusal](promql-refusal-waits-for-its-own-memory.md) needs one or two whole scans after the first attempt.
An instant rate over far more samples than fit can reach its timeout, and gets 503 instead of 422.

A wildcard grouping held the first 1,000 values of an attribute that turned out to have more, whatever their size. From `finalize-upgrade`, one that lacks memory reads
its groups in steps, once to count each attribute's values and once for the rows (`TestRefusalOfAWildcardDoesNotDependOnTheLayout`,
`TestWildcardStepsGiveTheRowsOfOneTable`). Each step scans the rows again.

**Open after that fix.** Above 50 million samples, a selector gets no passes. Its packed size is known only after whole scans, so every hopeless query would run until its timeout.
The size of the samples so far then decides. The last case of `TestRefusalOfRegularSamplesDoesNotDependOnTheLayout` was expected to fail.

**Third fix.** A selector is refused by its number of samples, which no layout changes, and gets passes below that. A limit of 50 million would have refused
streamed queries that were answered, so it is the memory of one read in bytes if that is more. Only samples that pack below a byte each are newly refused.
