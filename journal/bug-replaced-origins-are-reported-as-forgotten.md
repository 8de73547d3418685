# Open: replaced origins are reported as forgotten

Known from the design of origins. A fleet that deploys daily without closing its streams always has the gap about
forgotten origins. No verdict changes.

**Cause.** A shard marks each open origin that it forgets. Its successor is usually in another shard, and only readers
join them.

**Not tried.** Writing the readers' retirements back to the shards needs a periodic job for each tenant, and would make
an inference permanent.

**Test.** `TestReplacedOriginIsForgottenWithoutAMarker`, an expected failure.
