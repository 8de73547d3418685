# A report that was dated before retention was deleted

Status: fixed

Found by an independent model tester. While most clocks were 500 days behind, an investigation returned 200. Its report
got 404 after the first merge.

**Cause.** Internal tenants have no retention at ingest, but the catalog expires their parts. A sender with the same wrong
clock lost its records likewise.

**Fix.** A batch of any tenant whose records the retention clock has all passed gets 503.

**Test.** `TestBatchThatRetentionWouldDeleteIsNotAcknowledged`.
