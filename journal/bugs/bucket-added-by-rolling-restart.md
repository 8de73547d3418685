# The first node that got a bucket moved all old parts there

Status: fixed

**Found by** an independent model tester.

**Symptom.** Pinned reads got 503 until most nodes had the URL, and for good if that first node had a typo.

**Cause.** Nodes without a bucket did not count in the majority that confirms the first object.

**Fix.** Hot and warm nodes without a bucket count.

**Test.** `TestFirstNodeWithABucketStoresNoObject`.
