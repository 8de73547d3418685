# A retry with a late exemplar could be stored twice across `finalize-upgrade`

Status: fixed

A lead of an independent model tester, confirmed in the decoder. Decoder version 3 gives an exemplar that is newer than every sample of its
series a row of its own. That raised the batch's index time, so a retry looked newer than its first attempt and was not searched for.

**Fix.** Such a row does not count toward the index time. The index file still spans it, because it spans the rows too.

**Test.** `TestNewestSentTimeIsTheSameInEveryDecoderVersion`.
