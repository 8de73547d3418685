# A new data directory was not durable

Status: fixed

**Found by** an independent model tester.

**Symptom.** Found by reading; no power loss reproduced it. A node or an agent could acknowledge batches in a directory whose own entry was
not synced.

**Cause.** `LockDirectory` created the directory without syncing its parent.

**Fix.** `createDirectory` syncs the parent of each directory that it creates.

**Test.** `TestNewDirectoriesAreDurable`.
