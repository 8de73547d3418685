# One long hold stopped all archiving

Status: fixed

**Found by** an independent model tester (`hold_stops_archiving`).

**Symptom.** While one incident held a snapshot for 30 days, no later part of any tenant moved into a manifest file, so every node's catalog grew.

**Cause.** Every epoch read all manifest files, so a part had to be older than the oldest pin of the cluster.

**Fix.** From cluster version 6, a manifest file has a first epoch, and lists parts that lie between the same two pins of their tenant. Only a part of which a pin reads some rows still waits for that pin.

**Cost.** A day's parts can be in several files, and fewer than 64 between two pins stay in the catalog.

**Test.** `TestLongPinsDelayNoArchivingAndKeepTheirRows`, whose case of version 5 shows the earlier behaviour, and `TestPartsOnBothSidesOfAPinShareNoManifestFile`.
