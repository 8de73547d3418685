# Small segments in large fleets

**A search breaks down up to 16 services with a weak sign by the attributes of their requests, and adds the evidence that the bad ones share a value.**
On fresh seeds, fleet-wide answers name 106 of 156 small faults instead of 59. **The target of 98% is not met for faults with under 30 bad requests.**

## Problem

One missed incident of twelve makes every fleet-wide answer of `bench investigations` wrong, and those are a fifth of a round. In the fifth full-size run, a merchant
that was slow in 16% of a service's requests entered the record 4 minutes late.

The suite `segments` has twelve simultaneous faults in each case, and its labels have their expected bad requests. Its first nine cases, of services with at least 5 requests
a second, missed no host and no canary of 36 each, and 6 of 36 attribute values. A log of each stage showed where harder cases lost the fault:

1. The totals had a sign with an evidence of 3 to 9, where the fleet needs 11 to 14. Only three such services were traced.
2. The evidence of a separator was limited to that against a burst of the service, although such a burst does not select one merchant. A value with 22 failures of 51, beside 1 of 428, had a probability of 0.49.
3. The sample covered one operation and one minute, and found no separator.
4. The screen kept no sign: 7 to 13 failures had an evidence under 3, or slow requests were within the usual tail.

## Options

| Option | Gain | Cost |
|---|---|---|
| Break down the services with the clearest weak signs (chosen) | The table below | Up to 16 samples of about 6,000 spans for each window in a search, beside the other steps of detection. Ingest is unchanged. |
| Keep signs of failures from an evidence of 0 instead of 3 (chosen) | 53 → 59 of 84 on the fitted seeds, with a fix for segments without a call path. It closed the known bug. | 2 to 10 samples in each tick of 1,002 healthy services |
| The same for slow requests | 59 → 62 of 84 | 470 instead of 289 services with a sign, which would displace others among 4,000. Rejected. |
| The heaviest values of failed spans in the rollups | Not built. It cannot see the 24 remaining misses that are only slow, or the slow merchant of the full-size run. Of the other 26, 13 have no sign, and 9 of those have under ten bad requests. | Work for each failed span at ingest, a new format, and no count of a value's good requests |
| Test weak signs with the threshold of one service | Not built: that threshold permits a false cause in 2% of the services | |

The evidence is the likelihood ratio of the value's requests against the others. Each 10 s adds at most 4, so that one client's burst is no fault. It pays for the search of keys and values, and for
a difference that the baseline has. A slow request is one whose own time exceeds 95% of its operation's baseline, which separates far better than the duration in the rollups.
A host's evidence stays below that against a burst, and does not count during a rollout.

## Measurements

`bench/accuracy -suite segments -seed 7501`, with 3 seeds and 4 for `rare_value`, on one commit with and without the change. The faults are 75 to 200 s old, and one tick precedes the requests.
For `slow_value`, whose 70 to 100 services have the rates of the full load, a patch set the threshold to that of 4,000 services.

| Family | Faults | Fleet-wide | Scoped, default windows | Scoped, own windows |
|---|---|---|---|---|
| `rare_value` | 48 | 23 → 39 | 29 → 41 | 33 → 41 |
| `slow_value` | 36 | 17 → 33 | 31 → 33 | 33 → 33 |
| `sparse_value` | 36 | 8 → 16 | 9 → 17 | 13 → 18 |
| `sparse_host` | 36 | 11 → 18 | 19 → 22 | 23 → 25 |

| Expected bad requests | Faults | Fleet-wide |
|---|---|---|
| Under 10 | 26 | 3 → 9 |
| 10 to 29 | 54 | 14 → 28 |
| From 30 | 76 | 42 → 69 |

The answers with a false cause were the same three. Ten minutes of ticks of `quiet/sparse_1000` had no episode with or without the change, and took 97 and 99 CPU-s with the generation of their records.
**The cost of a tick at 4,000 services was not measured**: those overloaded the shared machine.

With seed 7601, three cases each of `large/services_400`, `wide/shared_database` and `wide/simultaneous` had the same rates. So had, with seed 7201 and before the lower threshold for signs of failures,
330 healthy cases (12 with a cause) and 258 of `families`, `triggers`, `sources`, `heldout-faults` and `loadgen`.

## An episode keeps its segment

In one run, a tick replaced a merchant by "logs problems" of the same service, and 45 of 200 answers were wrong. An established episode with a separator now outlasts six ticks that blame
its whole service, unless a clear symptom of spans is new or has doubled. One later run of that seed had 1,800 right answers of 1,800 in nine rounds, none of them through the new ground truth:
`bench investigations --nodes 3 --seed 5801 --scale 0.012 --services 300 --window 3m --warmup 15s --baseline-ages 1h --cases first,own,default --repeats 4`.
It does not tell which change helped. Its ticks took 0.2 to 0.5 s and 0.2 to 0.5 cores, and most were continuations.

## The ground truth

`bench investigations` required each fault from its first second. It now requires that of a canary, host or value from ten expected bad requests, by the generator's rates and not by a count
of its records. Among 4,000 services, about seven failures are needed, which an expectation of ten falls short of in 13% of the cases. Until then the answer must state its detection limit.
Each round prints the answers that pass only so, and subtracting them gives the earlier figure.

## Open

- 18 of the 33 misses with at least ten bad requests are only slow, and have no sign in the totals. Sums of the own time in the rollups could show them.
- A canary that is only slow is missed for its first 60 to 100 s among 4,000 services, in 8 of 36 cases, because a new process can be warming up. A threshold by the number of services with a rollout,
  instead of all services, would find it earlier. The screen does not count those.
- A continuation breaks down nothing, so a weak fault that begins beside settled ones waits for the next review.
