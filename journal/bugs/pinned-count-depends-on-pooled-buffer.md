# A pinned read alternated between 200 and 400

Status: fixed

- **Found by:** An independent model tester.
- **Symptom:** The same request to one node got 400, 200, 400, 200.
- **Cause:** The decoder, the buffer of file data and the buffer of chunks reserved only their growth, which depends on
  what earlier requests left in the pool. A waiter for a cached computation also inherited the memory refusal of the
  request that computed it.
- **Fix:** A workspace reserves the bytes that it uses, in an account that ends with each service or partition, and to
  which the limit applies alone. A workspace above 16 MiB is not pooled. A waiter repeats a computation that exceeded
  another request's limit.
- **Test:** `TestMemoryRefusalDoesNotDependOnPooledBuffers`.

`TestResultsDoNotDependOnRollups` now repeats reads under a limit that just fits their summaries. It found that scans and
the responses of other nodes counted against the same limit, so a refusal also depended on which cells were stored, and
where. Each now has the limit to itself, and a larger response is divided (`TestLargeResponseOfAReplicaIsDivided`).
