# Three small cases of a cluster's set-up

Status: fixed

Found by an independent model tester. Each case has its own cause and fix.

| Symptom | Entry | Test |
|---|---|---|
| An empty `keys_file:` or `url:` disabled keys or the cold tier. | [Empty settings](empty-settings-disable-keys.md) | `TestInvalidFileNamesTheCause` |
| Concurrent `admin create-key` commands lost keys. | [Keys file](keys-file-update-faults.md) | `TestConcurrentlyCreatedKeysAreAllStored` |
| Concurrent `admin init` commands left no node ready. | [Concurrent init](concurrent-init.md) | `TestConcurrentInitializeCreatesOneCatalog` |
