# The retry of an oversized batch got 413 although it was stored

**Found by** an independent model tester.

**Symptom.** 0.3.0 acknowledged a batch of 250 MB decoded. After the upgrade its exact retry got 413, which says that nothing was stored, so a sender that then
splits the batch doubles its rows. A leader with a smaller memory budget than its predecessor did the same.

**Cause.** The limit on the decoded size ended the request before its deduplication.

**Fix.** The leader decodes such a batch once more, discarding its rows in chunks of 4 MiB, to find its index time. It is then a duplicate, or gets 413.

**Cost.** That decoding, up to the limit of 0.3.0: 512 MiB, or 64 times the payload.

**Tests.** `TestOversizedBatchIsADuplicateOrRefused` and `TestLeaderRefusesABatchThatItsFlushCouldNotHold`.
