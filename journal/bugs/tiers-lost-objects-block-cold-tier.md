# Lost objects stopped all cold writes and backups

Status: fixed

Found by an independent model tester. After the loss of the bucket, or of the only object of a 0.3.0 cluster before its
upgrade, no node wrote an object or a backup again.

**Cause.** Only a marker or a sampled object could confirm a location, and nothing could accept their loss.

**Fix.** With a single URL, a backup of the cluster confirms the location too, so a backup repeats the check after it
has read the catalog. Otherwise the error names an object that the operator creates to accept the loss.

**Cost.** An empty location needs that step. The tester expected none, but a node cannot tell a new bucket from a
prefix that is mistyped on all nodes, where writes would commit unreadable parts.

**Test.** `TestAcceptedLossOfTheBucketResumesObjectWrites`, `TestBackupConfirmsALocationWithoutMarkerAndObjects`,
`TestFirstObjectDuringABackupRepeatsTheBucketCheck`.
