# Faults of the rules for partial losses, single processes and fast failures

Status: fixed

Found by an independent model tester. 0.3.0 had none of them. The tests are in `harmless_changes_test.go`, and that of the
heap is `TestAnalyzeFindsHeapsThatStayFull`.

| Symptom | Cause | Fix |
|---|---|---|
| A slowdown that ended chronic failures gave `no_anomaly`. | The whole baseline counted as fast failures. | Such cells must be faster than earlier, healthy ones. |
| A scheduled consumer was unavailable between its runs. | Any silence of a minute was confirmed. | Not if its messages usually wait. |
| A callee was the cause when its caller added a cache. | A partial loss counted in any service. | Only where requests enter. |
| A slow rollout was blamed for the evening's decline. | Any ramp fits a rollout. | A partial loss must be a step, also during a rollout. |
| One busy process was a cause at its start, or during a periodic job. | 90 s passed the confirmation, and earlier runs were incidents. | It needs 85% of the points and of the shift, at a level that was rare before. |
| A heap that stayed at 95% was usual. | The maxima of long cells are all peaks. | A heap is usual only while it grows, or for 5 minutes. If the maximum of several has no shift, their mean is tested. |
| A quiet host that was always slow became a cause. | 2 minutes of baseline had too few of its requests. | 10 minutes are read, and must have a process with enough requests. |
| Sampled logs were a skipped step, and a reduced statement hid a missing one. | Reduced templates were no references. | They are for missing ones, and need a steady one themselves. |
| A callee was the cause in its own scope, or by its metrics. | Its callers were unknown. | Those of the root are read. With metrics, most services must have the loss. A note states it. |
| A queue that delays messages by design was behind. | Its first messages can only have short delays. | The baseline starts two delays later. |
| The relapse of a loss of 95% was the end of a surge. | The loss filled the earlier time. | A surge is at most sixfold. |
| Healthy cells after a slowdown counted as fast failures. | The slowdown had raised their reference. | The reference is the least earlier mean. |
| With a tail sampler, an ended outage was listed beside a new fault. | One sparse host's series spanned both. | Beside a clear symptom of its service, a host counts only if it alone is affected (`sampling_test.go`). |

**What the data cannot distinguish.** Head sampling that changes without weights or other signals is the same data as lost
requests, and a new cache before a statement the same as a step that is partly skipped. So is the end of a surge that fills nearly
all the data of a young tenant. All three are causes. The relapse of a long loss of up to five sixths is the same
data as the end of a surge, and is no cause.
