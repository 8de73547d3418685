# A recreated rule group does not start while the bucket is down

Status: open

**Found by** an independent model tester.

**Symptom.** A file was deleted, and loaded again during an outage of the bucket. Its groups sent no alert until the bucket returned. It needs `tiers.warm` under 3 days.

**Cause.** The first evaluation conflicts with the records of the deleted group, which has the same key. The search for its last record then reads a cold part.

**Failed attempt.** The key included the group's creation time, and the groups started. But the deleted group then had a delivery of its own, whose late resolution replaced the new group's firing in Alertmanager
for a minute. A restart of Alertmanager or of a node was enough, in any configuration, so it was undone. Ignoring unreadable records instead can drop the resolutions of the deleted group.

**Cost.** None: the attempt was undone.

**Test.** `TestKnownBugRecreatedGroupWaitsForTheBucket`, an expected failure.
