# A partly copied keys file gave 401

Status: fixed

A lead of an independent model tester, confirmed by a test. A file that is read halfway through a copy, and ends after an entry,
is valid. The other keys got 401, after which a Collector drops its batch.

**Fix.** A batch whose key is missing from a version that is under a second old, but was in the last older one, gets 503.
On Linux, so does one for up to a minute while a process has the file open for writing, which a refused read lease shows. A file that
ends within an entry can shorten its scopes or its tenant, so such a change gets 503 for the same time.

Only the file's owner may take that lease. A node that may not, or runs on another system, assumes a writer. A checksum line was rejected, because operators edit the file by hand.

**Cost.** A revoked key's batches get 503 for a second, or for a minute if the node does not own the file. A copy that makes no progress for a minute gives 401, since it
cannot be told from the deletion of the last keys.

**Test.** `TestPartlyCopiedFileRefusesNoBatchPermanently`, `TestPausedCopyChangesNoKey`, `TestFileOfAnotherOwnerCanHaveAWriter`.
