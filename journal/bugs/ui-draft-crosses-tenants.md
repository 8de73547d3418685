# A draft moved to another tenant's incident, and a sent note was stored twice

Status: fixed

**Found by** an independent model tester. Both were regressions of the [drafts](ui-loses-typed-note.md).

**Symptom.** After a change of the API key, the incident with the same number had the note that was typed for the previous tenant. If another field was edited during a slow update,
the sent note returned to the form, and the next update stored it again.

**Cause.** A draft names only the tenant of the address, which a key makes optional. A successful update kept the whole draft if any field had changed.

**Fix.** A change of the key discards the drafts. A successful update removes the values that it has sent.

**Cost.** A new key of the same tenant discards them too.

**Test.** `TestSignInAndSnapshotRelease`, and `testEditDuringUpdate` in `TestPeopleShareAnIncidentPage`. Both were seen failing.
