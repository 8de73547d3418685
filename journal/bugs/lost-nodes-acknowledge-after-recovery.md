# Lost nodes acknowledge batches after a recovery

Status: limit

**Found by** an independent model tester.

**Symptom.** Nodes that `admin recover` has given up, and that reach neither a member nor the bucket, go on acknowledging batches. Coverage stated a doubt for an hour, and then called those windows complete.

**Why the loss cannot be prevented.** Such nodes see a minority down and the bucket unreachable. The fault model promises that ingest continues in exactly that state, and nothing tells them the difference.

**Fix of the statement.** A fenced node tells the survivors on its exit, directly or through the bucket, when it has last acknowledged a batch of each tenant. The catalog states the time from the recovery
until then as a gap. The end of a partition thus both fences the nodes and corrects the coverage.

Keeping the doubt until each lost node has confirmed its exit was rejected. A destroyed machine never does, so after every ordinary recovery no window would be `complete` again.

**What remains.** A node that is powered off or restarted before it learns of the recovery reports nothing.

**Test.** `TestFencedNodesStateTheBatchesThatTheyHaveAcknowledgedSince`, `TestLateBatchesOfAFencedNodeAreStatedOnce`. `TestWindowLongAfterARecoveryHasItsDoubt` is expected to fail.
