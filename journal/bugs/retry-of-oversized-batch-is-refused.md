# The retry of an oversized batch got 413 although it was stored

Status: fixed

**Found by** an independent model tester.

**Symptom.** 0.3.0 acknowledged a batch of 250 MB decoded. After the upgrade its exact retry got 413, which says that nothing was stored, so a sender that then
splits the batch doubles its rows. A leader with a smaller memory budget than its predecessor did the same.

**Cause.** The limit on the decoded size ended the request before its deduplication.

**Fix.** The leader decodes such a batch once more, discarding its rows in chunks of 1 MiB, to find its index time. It is then a duplicate, or gets 413.

**Failed attempt.** The first version did not bound a chunk. An independent model tester took a node of 1 GiB to 2.5 GB with one series whose labels share a symbol
of 8 MiB. A batch with a row that exceeds its payload by 16 MiB now gets 413.

**Cost.** That decoding, up to the limit of 0.3.0: 512 MiB, or 64 times the payload.

**Tests.** `TestOversizedBatchIsADuplicateOrRefused`, `TestOversizedBatchWithAHugeRowIsRefusedBeforeThatIsBuilt` and `TestLeaderRefusesABatchThatItsFlushCouldNotHold`.
