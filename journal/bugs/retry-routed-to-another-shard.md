# An exact retry went to another shard

Status: fixed

Found by an independent model tester. A gateway's large batch with `X-Batch-Id` was stored twice (8,800 rows for 4,800)
if the retry had another encoding, or another sender had spread a batch meanwhile. An ID that was reused across the 32
KiB limit got no 409.

**Cause.** The receiving node judged the first 32 KiB and a declared size, and the leader the whole payload. The leader
refused only predictions that were wrong in one direction.

**Fix.** Both use one function of the decompressed payload, and the leader refuses any prediction that differs. From
cluster version 4, a named batch with an ID is never spread, so all uses of the ID meet in one shard. Before that, no
route of a named batch is predicted. `findFormerRoute` also looks up a batch in the other shard that an earlier release
can have chosen, if it has a record from before an hour after `finalize-upgrade`.

**Rejected.** Keeping such batches spread, and asking the source's shard about each ID, would make every one depend on
two shards. **Remaining.** A leader that still runs 0.3.0 does no such lookup.

**Cost.** One source with IDs is limited to one shard's rate, like one with sequences. During an upgrade and for an hour
after it, a gateway's large batches need a second shard's leader.

**Test.** `TestNamedBatchHasOneRouteInEveryEncoding`, `TestRetryIsLookedUpWhereRelease030StoredIt`,
`TestReusedBatchIDOfAGatewayConflictsAtAnySize`.
