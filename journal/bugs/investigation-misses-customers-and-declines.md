# A costlier customer and some declines are missed

Status: open

**Known from** [the design journal](../sources-of-load.md).

| Name | Cause | Not built |
|---|---|---|
| `investigation_costlier_customer` | In a first-in, first-out queue, a costly request waits as long as any other. | Measuring the time between departures. Head sampling hides most of them. |
| `investigation_declines_of_small_segment` | A segment is searched for only once the declines of all segments have risen by 30%. | No attempt is recorded. |
| `investigation_span_declines_in_large_tenant` | The rollups do not count declined spans, and a large tenant is probed only where a counter or a log template shows declines. | Counting them in the rollups, which changes the stored summaries. Probing all of 160 services took 9 to 22% of the CPU time of `bench investigations`. |

**Cost.** None: no fix was made.

**Test.** `TestKnownBugsOfGeneratedCases` and `TestKnownBugDeclinesAreMissed` have the expected failures.
