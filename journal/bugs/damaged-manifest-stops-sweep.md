# One damaged manifest file stopped the sweep and every erasure

Status: fixed

**Found by** an independent model tester, from the code.

**Symptom.** The objects that the file lists look unlisted, so each sweep failed, and with it the last step of the erasures of all tenants.

**Cause.** The sweep gave up at the first unreadable file.

**Fix.** A manifest file is reserved after the objects that it lists, so the sweep deletes the unlisted objects with higher IDs. It succeeds if the others are
exactly as many as the catalog says that the file lists. Otherwise it keeps them, and its error names the file.

**Cost.** None known; not measured.

**Test.** `TestDamagedManifestFileStopsNoSweepOfLaterObjects`.
