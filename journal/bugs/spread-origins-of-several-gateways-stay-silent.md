# A host stayed silent because of a gateway that had never carried it

Status: fixed

Known as the remainder of [an earlier fix](windows-balanced-gateways-and-late-gaps.md). Two gateways spread a host's batches and began to declare
watermarks. The host stayed `silent` while any other gateway spread that signal without them.

**Cause.** The join of an origin's batches from several senders kept none of their names.

**Fix.** An origin has a Bloom filter of its senders, and waits only for those that it can contain. Its errors are one-sided: it can wait for a gateway
needlessly, but never omits one.

**Cost.** From cluster version 4, up to 3 bytes for each origin of a named source, and 5 more if it has several.

**Open.** A batch without `X-Source-Id`, or from before `finalize-upgrade`, has an unknown sender. Joins are independent of their order and keep no time for each
sender, so the origin then stays without a filter. Another gateway matches the filter of two with a probability below 1%, and that of ten with 23%.

**Test.** `TestWatermarksOfAllGatewaysEndTheOriginsOfTheirSpreadBatches`, `TestJoinIsIndependentOfGrouping`.
`TestSpreadOriginOfDeclaringGatewaysEndsBesideAnAnonymousOne` is an expected failure.

**Since 0.5.0.** The instance is unaccounted, which permits `no_anomaly` while the rate has fallen by at most 10%, and a lifecycle fact ends it; see [bounds instead of successors](../coverage-bounds.md).
