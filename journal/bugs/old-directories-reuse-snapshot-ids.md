# After a rollback of all directories, old snapshot IDs read other data

Status: fixed

**Found by** an independent model tester.

**Symptom.** 60 of 60 IDs of the abandoned history returned other counts with status 200.

**Cause.** An ID had only the catalog index of its pin, which the new history issued again.

**Fix.** An ID also has 32 bits of its epoch's seal time. Reads and releases with another get 410.

**Test.** `TestSnapshotIDOfAnAbandonedHistoryIsGone`.
