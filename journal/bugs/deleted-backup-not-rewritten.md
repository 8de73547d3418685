# A deleted or corrupt backup was not written again

Status: fixed

Found by an independent model tester. The backup's object was deleted while the cold tier did not change. None was
written, and the status had no problem.

**Cause.** A node trusted the checksum of its last backup for ever.

**Fix.** An unchanged backup is verified, and written again if that fails.

**Cost.** An idle cluster reads its backup every 30 s.

**Test.** `TestDamagedBackupIsWrittenAgain`.
