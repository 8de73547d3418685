# Replaced rule files outlived a complete erasure

Status: fixed

**Found by** the developers, as the known issue `old_rule_files_are_not_searched`.

**Symptom.** Earlier versions stayed in the catalog's log and in backups.

**Cause.** Only current files were searched.

**Fix.** The last phase makes each replica of the catalog take a checkpoint and purge its log, and waits until the earlier backups are gone.

**Cost.** From cluster version 6, each erasure adds a checkpoint on each replica of the catalog, and waits until the earlier backups are deleted.

**Test.** `TestReplacedRuleFileLeavesTheLogAndTheBackupsOfTheCatalog`.
