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
