# An API key could write a note under a user's name

Status: fixed

**Found by** an independent model tester.

**Symptom.** A note with `author: asha@example.com` from any `read` key looked like one of that signed-in user.

**Cause.** Both were stored as the same text.

**Fix.** On a node with sign-in, the author that a key states gets the suffix ` (API key)`.

**Cost.** Such an author is cut at 190 characters.

**Test.** `TestUsersOwnSnapshotsAndNotes`, which failed without the fix.
