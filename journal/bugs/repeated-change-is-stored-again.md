# A repeated change was stored again

Status: fixed

**Found by** an independent model tester.

**Symptom.** Three equal requests to `/api/v1/changes`, with a time in seconds or milliseconds, stored three records.

**Cause.** The batch had no ID, and only a time finer than a millisecond makes a payload unique.

**Fix.** Such a change has a constant batch ID. One with a finer time keeps the key that earlier releases stored.

**Cost.** Two equal changes with one time in seconds or milliseconds are one record.

**Test.** `TestChanges`.
