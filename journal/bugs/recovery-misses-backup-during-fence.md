# A recovery missed a backup that appeared during its fencing

Status: fixed

**Found by** an independent model tester, from the code. It was not reproduced on processes.

**Symptom.** If lost nodes wrote their first later backup just before they were fenced, `admin recover` took neither its rules nor its deleted objects, and did not name it.

**Cause.** The recovery looked for a later backup after the fence only if it had found one before.

**Fix.** It always looks again. If one has appeared, it waits for current listings as for any other, and reads the newest.

**Cost.** One more listing. A backup that appears in that time delays the recovery by at least 15 s.

**Test.** `TestRecoveryFindsABackupThatAppearsDuringItsFence` failed without the fix.
