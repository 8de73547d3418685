# Wrong answers of investigations that remain

Status: limit

Independent model testers found these on real clusters. The counts are those of their scenarios, before the scan and the competing hypotheses.
Each is now a family of `bench/accuracy`. `known_bugs_test.go` keeps the cases that the data cannot decide, whose reports state that doubt.

| Bug | Seen | Cause | Attempt |
|---|---|---|---|
| `investigation_old_partial_loss` | 52 of 74 | The threshold rises with the age, to 60% after 3 hours. The end of a night job is the same data. | [Finer cells](investigation-lost-throughput.md) gained 3. |
| `investigation_relapse_of_long_loss` | | The low level is the median of the last 90 minutes, as at [the end of a surge](investigation-indistinguishable-causes.md). | The data cannot decide. |
| `investigation_loss_among_health_checks` | 4 of 10 | The rate that is tested includes the health checks. | None. Test the rate without them. |
| `investigation_readiness_failures` | 5 of 20 | A 503 of a health check is a failed request. | None. |
| `investigation_periodic_load` | 12 of 24 irregular or young batches, 1 of 9 slow heaps, 4 of 7 recurring exhaustions | [The rule](investigation-periodic-load.md) needs regular episodes for 110 minutes, and cannot tell them from a fault that recurs alike. | Looser rules hid faults. See below for pauses. |
| `investigation_hidden_second_fault` | 6 of 6 | One host's own time can be a wait for the slow callee. | [It blamed healthy callers](investigation-hidden-second-fault.md). |
| `investigation_ended_fault_is_cause` | | The service's own series goes on with the inherited failures. | Fixed [for another callee](investigation-ended-origin-in-current-window.md) only. |
| `investigation_bad_release_not_named` | 8 of 8, 19 of 20 | Fast rejections hide the slowdown until they end, which misdates it. Lost calls are a symptom of the callee. | None. |

## Rules that were reviewed and kept

- **Periodic pauses by metrics.** Measuring lulls in minutes had made 7 of 94 cases wrong and 8 right. In 200 new cases it had 5 false causes and 6 misses,
  against 8 and 8 before it. Overlapping minutes gave 12 and 6, and were not kept.
- **One client that repeats a bad request among folded operations** (5 of 68) is now judged like an operation that is not folded.
- **A daily peak of a queue with 11 hours of data** (2 of 10), and **a consumer that is stuck for less than one batch** (2 of 18), are the same data as a new delay
  and as that batch.
- **`bench/holdout` seemed to fall from 205 to 204.** Started in the same second, 6461a7f and b556e34 missed the same cases. The case in question,
  `harmless_release-20003`, has a window of 35 s, and either build finds or misses its attribute with the time of the run. A later run had 205 again.
- **Its `inconclusive` controls** send no watermarks, and are investigated before coverage has reached the end of their windows, so a faster run has more. Started in the
  same second, 0.3.0 had 4 of 22 and 4 of 16, and b556e34 had the same ones and one more, whose last seconds were not yet due.
