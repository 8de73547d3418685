# The status said safe while missing objects were uploaded again

Status: fixed

**Found by** an independent model tester.

**Symptom.** The bucket was emptied while the nodes ran. They found that, and began to upload their files again, but the status stayed safe. One lost machine then cost rows.

**Cause.** Only the check of the location at a node's start reported missing objects. The scrub kept its finding to itself.

**Fix.** A node reports `objects_missing` from the first missing object of its files until a whole round has found all of them. Meanwhile no object counts as a copy.

**Not changed.** The tester also saw `readable: false` while one node had no path to the bucket, although its reads succeeded through the others. A node whose requests time out relays no manifest file, so its reads of
archived times can fail, and the status is right.

**Test.** `TestMissingObjectsAreReportedUntilAllAreFound` and `TestObjectIsACopyOnlyWhileTheBucketWorks`. They use the new field, so they were not run without the fix; the tester's script was.

**Cost.** After one missing object, the node looks up those of all its files twice instead of once, and the status is unsafe until then.
