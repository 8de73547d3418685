# Lost nodes acknowledge batches after a recovery

Status: limit

**Found by** an independent model tester.

**Symptom.** Nodes that `admin recover` has given up, and that reach neither a member nor the bucket, go on acknowledging batches. Coverage stated a doubt for an hour, and then called those windows complete.

**Why the loss cannot be prevented.** Such nodes see a minority down and the bucket unreachable. The fault model promises that ingest continues in exactly that state, and nothing tells them the difference.

**Fix of the statement.** A fenced node tells the survivors on its exit, directly or through the bucket, when it has last acknowledged a batch of each tenant. The catalog states the time from the recovery
until then as a gap. The end of a partition thus both fences the nodes and corrects the coverage.

Keeping the doubt until each lost node has confirmed its exit was rejected. A destroyed machine never does, so after every ordinary recovery no window would be `complete` again.

A node that was powered off or restarted before it learned of the recovery had forgotten those times. While a member is unreachable, each node now saves them in `fencing.json`, up to 3 s ahead,
and reports them when a later process is fenced. That costs a small synced write every 2 s during outages.

**What remains.** A node that never runs again reports nothing, and no other has the information. One that stops within a second of its first late batch has not saved it.

**Test.** `TestFencedNodesStateTheBatchesThatTheyHaveAcknowledgedSince`, `TestLateBatchesOfAFencedNodeAreStatedOnce`, and `TestFencedNodesStateTheBatchesOfTheirEarlierProcesses`, which was not run without the fix. `TestWindowLongAfterARecoveryHasItsDoubt` is expected to fail.
