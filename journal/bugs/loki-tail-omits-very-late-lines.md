# A Loki tail omitted lines that were over 2 minutes late

Status: fixed

**Found by** a review of the documented limits.

**Symptom.** The backlog of a sender that had been cut off for 3 minutes was neither sent nor reported. Loki's tail sends what arrives.

**Cause.** The tail compared the newest 2,000 lines of the last 2 minutes with those of its previous listing.

**Fix.** It reads the log entries between the cuts of two epochs (`ScanRequest.AfterEpoch`), from the log or from flushed parts. Those are
ordinary units, so nodes of 0.3.0 execute them too. The hashes of lines and the two counts per epoch are gone.

Merged parts have no log indexes. If the tail cannot read for 2 minutes and its entries are merged meanwhile, it sends the lines that are
newer than all that it has sent, and reports `dropped_entries`.

The first version planned all parts of the tenant, and so read every manifest file. An independent model tester found that such a tail
was silent while the bucket was down. It now plans only the log ranges.

**Tests.** `TestLokiTailSendsEachLineOnce`, `TestTailSendsOrReportsEveryLine`, `TestScanAfterAnEpochReturnsExactlyTheAddedRows`.
The first two fail if the tail reads only 2 minutes back. The third fails if it plans old parts, or ignores the earlier cut in a log range or in a flushed part.
