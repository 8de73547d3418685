# Changed rules would have changed pinned results during an upgrade

Status: fixed

**Found by** an independent model tester.

**Symptom.** From reading: no query, coverage or investigation code read the version of an epoch, so a release with any fixed rule would
have returned other bytes under a snapshot of 0.3.0. Raising `MinClusterVersion` instead would have kept the two releases from connecting.

**Cause.** The gate allowed a changed rule only if both implementations stayed, and its test built both sides from the current source.

**Fix.** A snapshot ID carries the rules version of the node that issued it. Its first byte is 0, because 0.3.0 answers 410 only for values
below 2. A node with other rules answers reads with 410, and still releases the pin. Investigation steps already send the ID; the three
coverage calls got new names, and both fall back to the local node.

Keeping both implementations of about 60 changed rules was rejected: the old ones are wrong. Cost: during a roll, a snapshot gets 410 from
the nodes of the other release, and a node of 0.3.0 cannot release a new pin.

**Test.** `TestSnapshotIDOfAnotherReleaseIsReleasableButNotReadable`, and `TestPreviousReleaseRollsToThisOneAndBack`, which builds the real
0.3.0.
