# A shutdown could take over 8 s

Status: fixed

Found by an independent model tester. It took up to 13.4 s with a paused bucket or a partition.

**Cause.** After the drain and the handover, the node waited for its background tasks without a limit.

**Fix.** The process exits 7 s after the signal. What is unfinished then ends as in a crash, which loses nothing.

**Test.** `TestShutdownDoesNotWaitForABlockedTask`.
