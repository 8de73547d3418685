# The promises that 0.4.0 weakened

A review found 24 promises of 0.3.0 that 0.4.0 stated more weakly, and `docs/guarantees.md` excepted every known issue. That page now names each exception.
An independent model checked the 24 at 69f4768e: *run* means a probe of three local nodes, and *read* means the code or the manual. **Few hold again.** Most were
weakened because 0.3.0's statement was false, or its behaviour unsafe.

| Promise of 0.3.0 | Today | Evidence |
|---|---|---|
| P88: every OTLP value is kept. | **Holds again.** | Run: the JSON array `[1, null, {}, 2]` returns `[1,null,null,2]`. |
| P158: an agent rolls back with its spool. | **Holds again,** to 0.4.0. | Run: 0.4.0 delivered all 20 batches that the new agent had spooled. |
| P76: a cold read gets 503 after 3 s of an outage. | Holds if requests fail. A silent bucket takes 8 s, no longer 16. | Run: 3.4 and 8.0 s |
| P18, P21: a bucket outage delays no write. | A late batch that can be a retry needs its index, which is cold after `tiers.warm`. | Run: new batches of 0 to 20 days' age were stored. The exception is read. |
| P43: a new snapshot works on every node. | Not during a roll. | Run: 0.4.0 gives 410 for all new IDs. New nodes give it for old IDs in PromQL, origins and investigations. |
| P48: `X-Watermark` covers. | It still needs a source ID or a sequence, since senders can share a derived source. | Run |
| P84: every response has a commit token. | Not the agent's, which answers before the store has the batch. | Run |
| P87: a decoded batch can have 512 MiB. | From a budget of 3.6 GiB. | Run: 143 MiB at 1 GiB |
| P107: exports have the records as sent. | CSV still escapes formulas, and OTLP has no fractional histogram counts. | Run for CSV |
| P28: a leader without progress steps down. | It still waits while its entries are being transferred. A silent majority ends it in 1.5 s. | Read |
| P32, P93: a retry is a duplicate while the data is retained. | Holds while all its records are retained and no object is lost. After a change of the agent's source, for 16,384 requests. | Read |
| P46, P49: coverage waits for every refused batch. | A node that is down cannot report what it failed. Results now state that as a gap. | Read |
| P50, P96: agent windows complete after 22 s. | No: that was false for a process that is 40 s late. Refusals hold coverage at most 5 minutes back. | Read |
| P52: a successor ends an instance. | No, by design: [facts](../docs/coverage.md#facts) replace that guess. | Read |
| P58: a cut-off shard delays only visibility. | A spread tenant's acknowledgements still wait for the catalog. Named sources are now spread only above a rate. | Read |
| P121: a Jaeger response of 128 MiB is truncated. | It gets 400 above one read's memory. | Read |
| P124: a report outlives its snapshot. | It does, until its tenant's retention. | Read |
| P127: a third of lost throughput is a symptom. | It keeps its further conditions. | Read |
| P131: no cause in 120 healthy checks. | Not measured again. | |
| P133: 200 investigations take 1.5 to 2.9 s. | See [Performance](../docs/performance.md). | Not run |
