# After a recovery, a resend was a duplicate of rows that were gone

Status: fixed

**Found by** an independent model tester.

**Symptom.** After `admin recover`, 205 of 299 lost batches got `duplicate` and stayed absent, and others got 409. Where only the index was lost, 155 resends were
stored twice. `declare-lost --abandon-data` and a damaged object gave the same false `duplicate`.

**Cause.** A batch index and its rows have separate copies. The shard doubted the index only for expired times and lost objects, and a recovery deleted the entry
of a lost index without a trace.

**Fix.** The [one decision](../resends.md) covers losses, parts without a copy and parts with only an object. From cluster version 6, a recovery keeps the times and the epoch of each
lost index. An index that a recovery of 0.5.0 gave up is still unknown, so an unnumbered resend of its surviving rows is stored again.

**Cost.** A resend in doubt reads stored rows, and gets 503 while they can be in an unreadable part whose loss is not accepted. The catalog has an entry for each lost index.

**Test.** `TestResendsStoreEachRecordOnce`.
