# A recovery dropped a redaction rule and did not say so

Status: fixed

**Found by** two independent model testers.

**Symptom.** A rule was added while one of three nodes was down. After `admin recover` on that node, the rule was gone and card numbers were stored, although the command had read a later backup with it.

**Cause.** The recovery took only times and deleted objects from that backup, and named only records as lost.

**Fix.** The command that restarts the catalog carries the backup's later redaction rules and its rule files, so no batch is accepted without them. A change that no backup has is only on the lost disks,
so the command says to check the rules and erasures whenever the catalog restarts.

**Cost.** The recovery command has the new field `LaterRules`. Below cluster version 6 it is absent, so the rules are still dropped.

**Test.** `TestRecoveryTakesOnlyTheLaterRulesOfABackup`.
