# A resend was dropped because of another batch's rows

Status: fixed

Found by an independent model tester. Three batches expired, the retention was raised, and they were resent. They differed only in a point's
value or a log's trace ID. The first was stored, and the others got `duplicate`.

**Cause.** The search for a batch's rows omitted those columns, and one stored row matched any number of the batch's.

**Fix.** It compares every column but the three that depend on the decoder version, and a stored row stands for one. Parts whose rows were all
committed after the batch's index file do not count, so neither do the equal rows of another resent batch, until that file is merged with a later one.
A batch with an invalid record is stored again too, unless its first attempt rejected more than the resend does.

A merge of the index files gave their keys a later epoch, which is [another bug](resend-shares-rows-with-another-resend.md).

**Test.** `TestStoredRowStandsForOneEqualRow`, `TestExpiredBatchIsStoredAgainDespiteLaterRowsAndInvalidRecords`.

**Narrowed.** Parts keep the rows of one batch, origin and 5 s together, so matches count only where at least half of such a group is found. One shared
line among many no longer matters, also after a merge of the index (`TestEqualRowOfAnotherBatchDoesNotCountAsStored`).
