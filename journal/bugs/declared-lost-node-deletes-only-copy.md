# A node that was declared lost deleted the only copy of batches

Status: fixed

Found by an independent model tester. Another disk had been restored, so the groups continued without 40 batches. The
returning node joined as new and deleted its log.

**Cause.** A retired node gets no appends, so it never compared its log. `ErrDiverged` also only reopened the directory.

**Fix.** A retired node asks all members whether their groups lack its last committed entries, and exits unchanged if
one does. Snapshots keep the first index of their last 32 terms for that. The first attempt missed the loss when the
survivors reused the term of the lost entries, so a replica that cannot prove its disk intact skips 1,024 terms when it
stops waiting for a lost voter. An acknowledged entry whose commit the node had not recorded looks like an uncommitted
one, so the log of a retired identity is never deleted automatically. `declare-lost` still cannot know that another disk
was restored: that is why the replicas wait.

**Cost.** `retired/*-lost/` stays until an operator deletes it. Snapshot metadata has a new optional field. Skipping
terms can cause one election.

**Test.** `TestNodeDeclaredLostExitsWithTheOnlyCopyOfItsBatches`,
`TestLostNodeFindsDivergenceOnlyIfItsGroupLacksAnEntry`, `TestDivergedNodeExitsWithItsDiskUnchanged`.
