# The web UI for on-call use

The UI of 0.2.0 had no search, sorted services by error count, and drew counters as ramps.

| Decision | Alternative | Reason |
|---|---|---|
| The node parses times (`/ui/times`) | A parser in JavaScript | One grammar, and no dependence on the browser's clock. It costs a round trip per view. |
| Own SVG charts, about 150 lines | A chart library | Only tooltips and units were missing. The UI keeps no build step and no vendored code. |
| Rates are computed in the browser, from `max(value)` and `max(time)` per stream and step | PromQL | Evidence has native names and filters, which would need a second translator. Dividing by the step aliases when the interval is 15 s and the step 10 s. |
| A report is read before its commit token is awaited | Always waiting | After a restore the token refers to another log. A missing report gets 404 if its shard reports during the 10 s wait, and otherwise 503. Judging by the report's age would be faster, but depends on its creator's clock. |

The browser tests found two faults outside the UI:

- A crashed service was listed as healthy, because total silence is only a provisional symptom. The overview now counts it, also if the
  service has no record in the range. Its failing callers can still rank above it.
- With full disks the status said "writable". Parts stop at 95% of a disk, so it need never count as full; flushes fail, and batches are
  refused once the memtables reach their limit. The status now asks each node whether it refuses batches.

## Second reading

No text reaches the page as HTML. Reading the code and using it in Chromium found these faults, which the tests had missed:

| Fault | Cause |
|---|---|
| Coverage showed only a `TypeError` once a host had closed its stream. | `covered_through` is null for a retired origin, and its declared type was not. |
| A report of over 3.5 days had no charts, and one of an earlier fault did not show its onset. | The charts span twice the current window; an overview has at most 7 days. |
| Retry discarded a form's input. | It rendered the URL again. |
| After a snapshot had ended, First page stayed on a later page. | The page's bound replaced the range's `end`. |
| With two nodes down, the advice was both to remove them and not to. | Two independent problems. |

With 4,000 services, 60,000 hosts and one record per host and signal every 30 s, on 3 nodes of 2 processors on a shared, saturated machine
(five loads each, every one at a new epoch):

| Page | Request | Response | Until drawn |
|---|---|---|---|
| Services | 68 to 262 ms | 22 KB | 0.4 to 0.9 s |
| Coverage, 180,000 origins | 81 to 299 ms | 24 KB | 0.4 to 0.6 s |

## Health and the bucket

A catalog that keeps its quorum but stops sealing looked healthy, because every check read the newest epoch. Comparing `sealed_at` with the
wall clock would be wrong under a wrong clock, so each node times the epoch number on its monotonic clock. A build whose sealer could be
paused showed the problem after 13 s, and none 2 s after it resumed.

Behind a proxy that answered 403, one `epochstore query` still sent 69 requests in 10 s: the S3 client did not retry, but the tier store replaced its
error code, so the query tried every node and the Go client repeated the 503. The code `misconfigured` now reaches the client, which returns it at once.
