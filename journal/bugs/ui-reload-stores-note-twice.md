# A reload during an update stored a note twice

Status: fixed

**Found by** an independent model tester, as a lead.

**Symptom.** After a reload or a lost response, a stored note was still in the form. An update with any other field stored it again.

**Cause.** A [draft](ui-loses-typed-note.md) has one request ID for all its values, which each edit replaces.

**Fix.** The draft also keeps the ID of the first request that had its note, until the note is edited. If other values have changed since, the note is repeated alone under that ID, and they follow under their own.

**Cost.** Such an update is two requests. The note stays in the form until an update succeeds.

**Test.** `testReloadDuringUpdate` in `TestPeopleShareAnIncidentPage`, in a browser on real processes, seen failing.
