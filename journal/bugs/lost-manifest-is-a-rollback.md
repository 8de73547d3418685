# A lost manifest file was reported as a start from old directories

Status: fixed

**Found by** an independent model tester (`false_rollback`), with manifest files from a build with shorter delays.

**Symptom.** A new manifest file was lost, and the catalog's leader changed before the next backup. The status reported a rollback, the last backup was copied to `abandoned-backups/`, and erasures waited for that copy.

**Cause.** The catalog no longer had the archived parts, and the file no longer listed them, so the cluster's own backup seemed to have objects of another history.

**Fix.** An unreadable file accounts for the parts that it can list: those of its tenant, signals and times whose objects this catalog has issued before it.

**Cost.** A real rollback is missed if all its abandoned objects are of that kind.

**Test.** `TestLostManifestFileAbandonsNoBackup` failed without the fix.
