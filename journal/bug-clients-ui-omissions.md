# The web UI omitted sparse deltas, large integers and delayed spans

**Found by** an independent model tester, in a browser.

| Symptom | Cause | Fix |
|---|---|---|
| No chart for a burst of a delta counter after 45 idle minutes | Deltas were divided by the time since the previous point, and that gap was trimmed from both ends. | A delta is spread over its own interval, and idle steps are 0. |
| `attr.id = 1876543210987654321` matched nothing, as did the link "only". | Integers of 16 or more digits were sent only as strings. | They are also sent as numbers, with `JSON.rawJSON`. A browser without it behaves as before. |
| A trace lacked a span 2 hours after its root. | A root within an hour ended the search. | The search covers 48 hours, as in the Jaeger API. Cost: it reads the trace filters of more parts. |

**Test.** `TestPagesOmitNoRecords`.
