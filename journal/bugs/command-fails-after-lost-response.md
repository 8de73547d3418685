# Two commands failed after a lost response, although they had worked

Status: fixed

**Found by** an independent model tester.

**Symptom.** `rules delete` and `admin erasure cancel` exited 1 with 404 and 409.

**Cause.** The client repeats a request without a response, and the server refuses the repetition.

**Fix.** `rules delete` first reads the file, and takes a 404 for a success if it existed then. A misspelled name still fails. `CancelErasure` succeeds if the refused erasure is canceled.

**Cost.** One more request for `rules delete`, which therefore takes twice as long to fail in an outage. A second cancel now exits 0.

**Test.** `TestCommandSucceedsAfterALostResponse`, seen failing.
