# The web UI omitted sparse deltas, large integers and delayed spans

Status: fixed

**Found by** an independent model tester, in a browser.

| Symptom | Cause | Fix |
|---|---|---|
| No chart for a burst of a delta counter after 45 idle minutes | Deltas were divided by the time since the previous point, and that gap was trimmed from both ends. | A delta is spread over its own interval, and idle steps are 0. |
| `attr.id = 1876543210987654` matched nothing. | Integers of 16 digits were sent as strings, which the API takes as integers only beyond 2^53. | They are typed up to 2^53. |
| A trace lacked a span 2 hours after its root. | A root within an hour ended the search. | The search covers 48 hours, as in the Jaeger API. Cost: it reads the trace filters of more parts. |

**Test.** `TestPagesOmitNoRecords`.

It was seen failing without the zeros between deltas, with a search radius of an hour, and with 15 digits as the limit of an integer. It missed an integer
above 2^53 that is sent as a float, because that float equalled neither record. It now equals the other one, and the test fails for that too.
