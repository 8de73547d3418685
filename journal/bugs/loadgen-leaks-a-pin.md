# The load generator leaked a pin at its end

Status: fixed

**Found by** the project's own tests.

**Symptom.** `TestDevServesCommandsAndResumes` found three snapshots instead of two in 3 of 60 runs on a busy machine.

**Cause.** The end of the load cancelled a request for a snapshot that had already pinned one.

**Fix.** The request may finish for 10 s after the cancellation, and its snapshot is released.

**Test.** `TestCancellationDuringAPinReleasesIt`.
