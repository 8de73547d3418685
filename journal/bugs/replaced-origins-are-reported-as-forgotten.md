# Replaced origins were reported as forgotten

Status: fixed

Known from the design of origins. A fleet that deploys daily without closing its streams always had the gap about
forgotten origins. So did a live host that had not logged for a day.

**Cause.** A shard marked each open origin that it forgot. Its successor is usually in another shard, and only readers
join them.

**Fix.** Before a spill with markers, the leader lists the tenant's old origins that windows still wait for, and marks only
those. If the listing fails, it marks all.

Reading the spill showed two more faults, which tests confirmed:

- The markers came from the flushed table, but a spill also removes the origins of later entries. It is now planned on the
  applied table.
- An origin whose newest time came from a clock that was ahead was not forgotten before that time. From cluster version 4,
  the lease clock alone decides for it.

**Cost.** One listing for each shard and tenant with such origins, every 5 minutes. A spill has a new field.

**Test.** `TestSpillMarksOnlyTheOriginsThatWindowsAwait`, `TestWindowsAwaitNoReplacedOrIdleOrigin`,
`TestOriginWithAFutureTimeIsForgottenFromVersion040`.

**On a cluster.** With 210,000 origins in one shard, so that idle ones are forgotten after 2 minutes, a replaced instance and a restarted
session left no gap. A host that was cut off, stalled logs, a stalled session, and logs that had been idle for under 17 minutes each left one. Once the host
that was cut off was forgotten, its missing requests were reported as a cause, with that gap. One run.
