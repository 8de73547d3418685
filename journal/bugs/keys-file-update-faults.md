# A deleted key kept working, and an empty keys file lost batches

Status: fixed

**Found by** an independent model tester.

**Symptom.** After `create-key` as root, nodes could not read the file and kept the old keys. A file that was empty for 3 s gave 401, and a
Collector dropped 30 of 100 records. Concurrent runs of `create-key` stored 12 of 24 keys.

**Cause.** `CreateKey` renamed a new private file into place without a lock, and zero documents meant no keys.

**Fix.** `fileutil.UpdateFile` locks the directory, keeps the owner and permissions, and syncs. While the file is empty, requests get 503.
Keeping the previous keys instead was rejected, because deleting the last key also empties the file. The status reports an unusable file.

**Test.** `TestCreateKeyKeepsTheOwnerAndPermissions`, `TestConcurrentlyCreatedKeysAreAllStored`,
`TestUnusableKeysFileIsReportedAndRefusesNoKeyPermanently`. Three older tests that revoked a key by emptying the file now write `[]`, or
expect the 503.
