# The status was safe while only one node reached the bucket

Status: fixed

**Found by** an independent model tester.

**Symptom.** Two of three nodes lost their route to the bucket. The status said `safe`, and reads got 503 once the third node stopped.

**Cause.** One node's successful probe made every object count, although that node can be the next to fail.

**Fix.** A part is safe if two healthy nodes can each supply it, from a file or from the bucket. `under_replicated` still counts an object while any node reaches it, and the problem `object_store` names the others.

**Cost.** `health.safe` is false while parts depend on a bucket that fewer than two nodes reach.

**Test.** `TestObjectIsSafeOnlyIfTheBucketOutlastsAnyNode`.
