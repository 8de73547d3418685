# The first seconds of a fault, its onset and end, and quiet fleets

**A gross or broad change of spans is an episode from its first cell, and the open cell is searched when it has one.** Of plain faults, 67 of 80 get the right answer
15 s after their onset, against 1. At the full load, a failing shared database was named after 8.1 s in a scope, and after 15.2 s fleet-wide.
**The 15 s are not met for every fault, and one false episode an hour is not shown.** [Investigations](../docs/investigations.md#the-first-seconds) has the rules.

All cases are generated and model-labelled, apart from the recordings of `fleet`. Seeds up to 7308 informed the changes. Those from 7401 did not.

## Problem

Three delays added up to the 16 to 27 s of 0.6.0, and a projection added the age of its record.

1. A default window ended 5 to 15 s before the seal.
2. The hypothesis of a burst limits the evidence to about 5 for each 10 s of 30% failures. A fleet of 4,000 services needs 13.6.
3. A tick came every 10 s. It now comes every 5 s, and the second one only checks the newest cells.

The suite `young` measures this. Senders batch for 1 or 5 s, a tick sees only what had arrived by its seal, and its record is published 1.5 s later.
A fault affects at least three requests a second. `-ticks` replays the ticks of a healthy fleet, and lists their episodes.

## The first seconds

| Step, at an age of 15 s | Right, on the seeds that informed it |
|---|---|
| Before | 3 of 60 |
| No limit for a burst on gross or broad symptoms | 34 of 60 |
| The open cell is searched if it has one | 51 of 60 |
| A slow minority counts, and octaves of durations select the services to check | From 32 to 41 of 48 other cases, mostly slowdowns |

| Question | Choice | Rejected, and not built |
|---|---|---|
| Always search the open cell? | No. Owners check the totals of spans, and run the detectors where those have risen. | Every healthy search would lose its cached findings with each epoch, and see a loss of requests in the partial cell. |
| What does a large projection do with a newer change? | It is `inconclusive`, and names the services. | A search by each request is the overload that projections prevent. |
| What is breadth? | The evidence against a burst adds up over the failing services with one onset. | Breadth of latency: busy machines slow many services at once. |
| What about real bursts? | After two in 4 hours, a tick needs three times as many services. | A threshold that follows the greatest burst: it admits about ln(n) of the first n bursts. |

No data tells the first seconds of a fault from a burst, so the first two bursts of each class are false episodes. In an hour of 100 services with rare bursts of failures,
that limit took the young false episodes from 5 to 2. Three more were not young, and remained. Two of those were bursts in the points of a metric.

On fresh seeds, 67 of 80 are right at 15 s. A build just before the last changes had as many, and 64 at 10 s. One of 16 healthy cases has a cause, as before.
The recordings, at 5 requests a second, went from 0 to 10 of 24 at 15 s. Some of them keep a tenth of their traces.
The misses are mostly slowdowns of 3 to 4 times, which harmless episodes also reach, and retries that are taken for the cause.
A third of the young counts are below the generator's, because their window has spans that have not arrived.

## Onset and end

On fresh seeds, the suite `timing` went from 45 to 52 right first causes of 60. All eight misses lack traces. On the seeds that informed the changes:

| Change | Family | Right of 12 |
|---|---|---|
| A search whose baseline can have the fault is repeated without it | `baseline_overlaps_onset`; `baseline_after_onset` | 6 to 11; 8 to 11 |
| An ended fault or a retired version ranks behind an ongoing one | `fault_after_rollback`; `ended_fault_in_window` | 7 to 11; 11 to 12 |

A change after the onset was no trigger already, apart from the record of a rollback. With points of 30 or 60 s and no traces, a release within two points of the onset
is still blamed. `change_after_onset` excludes such cases, after two of them had failed. The figure of 45 still has them.

## Quiet fleets

| Healthy fleet | Ticks with an episode before | After | Seeds |
|---|---|---|---|
| 1,000 sparse services, 4 hours, a tick every 3 minutes | 21 of 80 | 8 of 80 | Informed |
| The same, every 2 minutes | Not run | 1 of 120 | Fresh |
| 4,000 sparse services, 1 hour, every 4 minutes | Not run | 1 of 15 | Fresh |
| 200 dense services, 1 hour, every 10 s | Not run | 27 of 360, in 5 episodes | Informed |
| `large` with 400 services, one request each | 1 of 48 | 1 of 48 | Fresh |

A replayed tick takes about 2 CPU seconds, so the sparse fleets were sampled, and their brief episodes were not counted. The runs of the fresh seeds with 400 and 1,000 services, and the dense
one, still had the discount below. Of the five dense episodes, three were young slowdowns. That is the price of the first seconds, until the limit for bursts applies.

Three quarters of the false episodes were error logs of a background job. At 0.15 records a second, its pauses are too short to separate episodes, so a recurrence counted as a first one.
Its evidence now depends on the earlier time at that level. The rest is latency that drifts by 2 to 3 times, and bursts in the points of metrics.

The held-out suites (92 of 96, and 0 of 33 healthy ones) and the public recordings (99 of 111) are unchanged.
Replayed into a cluster with the last build, the recordings of the fleet give 96 right answers of 96.

## What failed

- **Counting smaller earlier episodes** of error logs changed nothing, because the episodes were not separated at all.
- **A discount for slowdowns below four times the latency** took `large` from 4 to 1 of 40 on the seeds that informed it. On fresh ones it changed nothing: 1 of 60 cases, and 1 of 60 ticks,
  either way. It also hid a real ramp to 2.2 times, so it was removed. The commit "Keep healthy fleets quiet" has it.
- **The width of the onset** does not separate drift from faults. Both have onsets of 20 s to minutes.
- **Three times the latency** as a young symptom admitted a harmless episode of 3.9 times. The limit is now four times, which one of 4.6 still passes.
- **A tenth of slow requests at any age** made a recorded missing index a fault of the network. It now counts only in the first two cells.
- **The newest cells of all degraded services** were examined for minutes, which took 1.5 s of each tick of a wide fault. The check now skips a rise that is 45 s old. That gain is unmeasured.

## Open

- Logs, metrics and losses of requests have no young symptoms, and their newest 5 to 15 s are not checked.
- A search that finds an older, weak cause does not check the newest cells. Nor does a projection with an episode.
- At the full load, seven fleet-wide answers before the first right one had a false cause. Their reports were not kept.
