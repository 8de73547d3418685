# A restore and a backup checked no object of a manifest file

Status: fixed

**Found by** an independent model tester (`incomplete_bucket`), with manifest files from a build with shorter delays.

**Symptom.** A bucket had the manifest files, but none of the objects that they list. `admin backup` and `admin restore` succeeded, and reads got 503.

**Cause.** The [check of a backup's objects](../../docs/backups.md) sampled only entries of the catalog.

**Fix.** It also reads a sample of the manifest files, and looks up a sample of their objects.

**Cost.** A restore reads up to 256 manifest files and makes up to 16,384 more lookups. `admin backup` reads 4 and makes 256.

**Test.** `TestRestoreAndBackupCheckTheObjectsOfManifestFiles` failed without the fix.
