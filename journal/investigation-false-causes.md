# False causes in healthy fleets

## Problem

After the [scan](investigation-scan.md), 17 of 320 generated healthy cases had a cause, and 5 of 10 large fleets. Ten new families of routine
operations (`bench/accuracy/family/routine.go`) raised that to 83 of 840. All cases are model-written and model-labelled.

To iterate, the rollups of each case were stored once, detection ran on those, and only the cases whose symptoms had changed ran whole.
That took 15 s for 2,450 cases instead of 10 minutes. It misses changes of the lookback, so the wrong cases always ran whole.

## What each step gave

Seeds 101 to 120 of `null`, and 101 to 110 of `families`. The changes in one row were measured together.

| Step | Healthy with a cause, of 840 | Faults located, of 420 |
|---|---|---|
| Start | 83 | 347 |
| Missing harmless hypotheses: additional invalid requests (20), a reworded error (11), a new operation (5), errors that follow a counter (5), a recovery that clearer symptoms show (5) | 36 | 346 |
| The baseline can be the episode; rare events are overdispersed; a drift does not make slow shares significant; counters include probes | 23 | 350 |
| A day of history for losses and backlogs; earlier bursts beyond a given baseline | 13 | 352 |
| High failure shares are rare; shorter bursts of mean latencies | | 356 |

Seeds 121 to 135, first run after the fourth row, had 3 causes in 645 cases. **Large fleets miss the target of 2%:** on new seeds at the end,
3 of 32 with 400 services and 2 of 8 with 4,000 had a cause, and 11 of those 40 were `inconclusive`. All five have about 10 minutes of history.

## Structural causes

- **The baseline is searched for too.** With the worst earlier episode masked, a dip of two minutes became the usual level.
- **A few events show no dispersion.** A failure share that wanders between 0.1 and 2% looks binomial in a history of five failures.
- **Each series had to prove its own recovery.** A caller with 1% of failures needs minutes for that.
- **Records of one request are not independent.** A rare operation logs several, so its pause was a skipped step. A correlation of 0.9 in three cells also
  selected the much sharper binomial test. Among 2,995 sampled detections of the benchmark, 12 or more such symptoms had an evidence over 8; none has now.
- **The screen ignored the size of the scope.** Over 1,000 of 4,000 healthy services counted as moved, which gave `inconclusive`.

## What failed

| Attempt | Result |
|---|---|
| Lighter tails: 20 prior degrees of freedom instead of 10 | 4 more faults, but causes in 3 more generated cases and 2 PetShop controls |
| Overdispersion whatever the number of events | Lost a business failure and a PetShop fault. It now fades as the history has more events. |
| One tail index for failures too | Lost that PetShop fault |
| Shorter bursts once they cover two metric points | 1 fault, which the shorter bursts of means also gave |
| Removing nine special cases at once | Only 3 of 2,454 cases changed, but tests of own faults beside inherited ones, of draining instances and of probes failed. The families lack those shapes, so all nine stay. |
| Limiting the evidence of a latency against the first minutes of the data | No change in 2,494 cases |
| Choosing the longer lookback from the health screen | Its long cells do not show the loss. The details now ask for it. |
| Confirming a slow dependency only by its caller's requests | 75 to 80% right answers in `bench investigations --seed 4417`. With the other calls as its control, 89 to 92%. |

## Cost

Most of the time went into shifts that could never reach the evidence of their scope. Skipping those took the benchmark's detections from 178 to 104 µs each.

## Remaining work

- Detection has 25 named parameters, chosen by paired runs and not by `bench/fit`. Many local constants remain, most in `detect/metrics`.
- The backoff, the escalations, and the two passes over losses of requests are still rules.
- A background task's error bursts in a history of a few minutes still give causes, most of all in large fleets.
- A gauge named `requests_per_second` is not recognized as throughput. That would change which series the stored rollups have.
