# An export went on after the release of its snapshot

Status: fixed

**Found by** an independent model tester.

**Symptom.** An export at row 1,618 when the release returned delivered all 300,000.

**Cause.** Slices are planned by epoch, which stays readable for 2 minutes.

**Fix.** The export resolves its snapshot each second, and is aborted once it is gone.

**Test.** `TestExportEndsWithItsSnapshot`.
