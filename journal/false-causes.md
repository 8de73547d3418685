# False causes in large fleets and short windows

## Problem

The engine had been scored on at most 300 services, and on a busy tenant 1-minute windows were right in only 149 to 183 of 200 requests.

## Large fleets

The raw records of 1,000 services do not fit in memory. So the load generator's default configuration (15 hosts, 500 series per host, seed 1)
was reduced to summaries as it ran: 16 minutes of baseline, and 23 minutes a week later with one incident of each of the 19 scenarios from minute
17. A throwaway test screened and localized shifted pairs of windows. It did not explain, so it scores the service and not the kind. Its pairs
overlap, so 8 pairs are fewer than 8 independent trials.

| Windows | Fault-free pairs with a suspect, before | After | Faulty services that are suspects |
|---|---|---|---|
| 15 minutes | 0 of 8, and one would have been `inconclusive` | 0 of 8 | 20 of 20 |
| 5 minutes | 3 of 8 | 0 of 8 | 20 of 20 |
| 3 minutes | 2 of 8 | 0 of 8 | Not run |

The guess was that 15-minute windows would be the problem, since they have more stretches to choose from. They were the safest, because the minimum
effect size, not the z-score, decides once counts are large.

| Defect | Change | Pairs that it explains |
|---|---|---|
| The higher threshold for many services did not apply to a suspect reached along a call. A chance change of a callee always shows in its caller too. | It applies to the anomaly from which the walk started. | 4 |
| It assumed normal tails, which gives 1.14 for 1,000 services. A rare operation reached 1.18. | The logarithm has a factor of 3 instead of 2, which gives 1.20. | 1 of those 4 |
| The verdict ignored that threshold. | It uses the same one. | The `inconclusive` one |
| One of 500 gauges moved on one host. | A metric of unknown meaning on one host needs strength 2. | 1 |

End to end, `-size large -window 10m -baseline-gap 168h -cases 19 -seed 800` named all 19 causes, with one extra. That compared 7 spans with 4, none
of which had made the operation's slow call. The rank bound only considered few spans in the current window, and now considers the baseline too.
Student's correction was not built: by hand it lowered the largest chance z-score from 5.9 to 5.0, and it would weaken the recorded faults, which
have few spans.

## Short windows

An in-process copy of `bench investigations --window 1m` with fewer logs and series gave 600 requests for each of three seeds. A wrong answer here
includes any extra cause.

| Version | Wrong, by seed |
|---|---|
| Before | 112, 151, 4 |
| A brief change is compared with an extended baseline | 32, 25, 4 |
| The strongest observation decides, not the explained one; a caller is not blamed for time in calls | 3, 0, 1 |
| Summaries must reproduce the change first | 8, 0, 1 |

None of these was the benchmark's error, since the windows ended well after the onset. With no warm-up and 3-minute windows, a canary that had run
for 10 to 20 s was missed or named as `service` in 29 of 600 requests, which the benchmark counts against the engine.

Options for the bursts:

- **Answer `inconclusive` for every brief change.** It would also withhold every fault that has just started.
- **Look at the time before the current window.** A fault that began there would be taken for a habit.
- **Screen every service against a longer baseline.** It multiplies the cost of all requests.
- **Extend the baseline for suspects only.** Chosen. The caller has vouched for that time, and the default baseline is 15 minutes anyway.

The check ruled out true faults twice before it was right. Both showed only on the independent generator.

- Joined traces showed a strong fault that summaries barely did, and chance removed the rest. The change must now have 70% of its strength in
  summaries, and the extension must have 1.5 times the records.
- Extending the check to all weak changes ruled out two faults with few failed requests, and did not remove the one false error cause that
  was examined. Errors are exempt again.

## Other wrong answers

| Answer | Cause | Gain |
|---|---|---|
| A vanished template was missed after a skew | Two statements shared the template, so it fell by 69% instead of 85%. | That case. With the next row, 63 to 69 of 80 small skewed fleets. |
| A template that stopped 20 to 30 s ago was missed | The partial cell of the onset diluted the stop. | 63 to 66 of those 80. At z = 5 it gave 2 false anomalies in 16,000 screenings, so it needs 6, with the same gain. |
| A zone was named as its only host | The records cannot tell them apart. | Top-3 on small fleets 395 to 407 of 418. Top-1 stays with the host, and a true host fault now has an extra cause. |
| A canary was named as `service` | The share of slow spans has whole minutes, so the explained slice preceded the rollout. | 68 to 7 wrong of 600, on one seed with 2-minute windows |
| A victim was an extra cause | Half of its excess was its own periodic job, and any rest was raised to significance. | 139 to 0 of 800, on one seed with 4-minute windows |
| A request rate rose sevenfold | A counter's increase over missed points was divided by one interval. The points were missing because the scorer waited only for each stream's last batch. | Its test; both are fixed |
| A harmless release was blamed for a leak | A step inside a cell looked gradual. | One case of 304 |
| A victim and its harmless rollout were blamed while all traces lagged | Failure counters counted as the service's own because its spans showed no errors, although those had not arrived. | One case of 304; none in 100 new late-signal cases |
| The second of two faults was dropped | It had under a quarter of the first one's score. | One case of 209 |

The `inconclusive` controls of the independent generator were left. All 10 that were examined send no headers, and their sparse or replaced sources have
not provably covered the window. Their number follows the seed: 84, 89 and 90 of 100 controls with variations said `no_anomaly`.

The skew suite named the cause in 113 of 114 cases before these changes, and in 112 on each of two new seeds. The two misses of the last seed are also
misses of the earlier engine. One of the other seed is again a shared template, which fell for only 30 s.

## Cost

Exact early exits (an upper bound on the z-score before the pass that divides, and the smallest effect size before a metric's key is parsed) left
every screening of 6,400 byte-identical. On a loaded machine spans and logs went from 604 and 626 to 383 and 426 µs per service, and metrics from
1,087 and 932 to 805 and 783. With all the new rules, profiled CPU time for spans and logs is 298, 318 and 330 µs against 408, 438 and 415 before,
in alternate runs. The guess that the tests dominate was wrong: half of the time collects series from the rows of each minute.

CPU-seconds of rounds 2 to 4 of 200 requests, in process, with 4-minute windows, 40 services and a new epoch for each round, in three runs:

| Version | CPU-s |
|---|---|
| Explanations and evidence cached per epoch | 4.2, 7.4, 6.9 |
| Quiet scopes of a busy tenant join their traces | 4.1, 6.6, 6.1 |
| Cached by the record counts of their slices, and no such join | 3.1, 5.4, 5.4 |

Evidence queries also moved from the coordinator to the service's home node, which one process cannot measure.
