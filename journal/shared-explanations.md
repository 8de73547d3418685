# Sharing the explanation of an incident

## Problem

At c81d467a, explanation was about half of the latency of a round. The goal was one computation for each incident, and under 2 CPU-s for 200 requests.
**That is missed.** Requests share more, but an incident still has about 15 distinct contrasts in a round, and nothing is explained in the background.

Roofline: 12 incidents need about 100,000 joined spans, or 0.2 CPU-s. The evidence must read each request's own baseline, about 1.5 CPU-s.

## Method

The data of `bench investigations --seed 91 --window 5m --baseline-ages 504h` (480 services, 12 incidents) was kept. Five nodes of 3 GiB on 8 shared vCPUs
answered the same 200 requests, each with its own snapshot and windows, that ended about 3 minutes after the onset. There was no ingest, so late logs are unmeasured.
The load average was 35 to 80. The figures are single rounds; CPU-s are from profiles of a warm round, without the scans.

| Read | Distinct tasks | CPU-s | Change |
|---|---|---|---|
| Search for changes | 57 to 41 | 2.8 to 1.2 | Request logs are no longer searched for a card network, a zone or their own service's name. A busy service is scanned for 3 minutes instead of 32. The key has whether a statement goes on, instead of its growing count. |
| Shared faults | 58 to 28 | 1.1 to 0.7 | Sorted, definite origins, the clearest onset, and a limit on the span rate. 40 fleet-wide requests have 4 tasks. A new version, or one bad host among busy services, needs none. |
| Breakdowns | 208 to 103 | Not separated | Probes use the time before the onset, and only an answer is repeated on the request's baseline. Records are decoded by column. |
| Trace samples | 500 to 385 | Not separated | The end of a window is rounded to a minute or a half. |
| Batches of queries | 1,828 to 1,228 | Not separated | The same rounding, also for a component's messages |

Changes, releases, loads and shared faults are now read concurrently. One node reads the tenant's callers for all incidents, and a large tenant's traced senders are sent
as one string. Those three were not measured alone.

Whole rounds, alternating, before these changes and at 0e19aa90. The gain includes that of the symptom index. An idle machine has not confirmed it.

| Round | CPU-s, before | CPU-s, after | p99 s, before | p99 s, after |
|---|---|---|---|---|
| Empty caches | 54 / 45 / 58 | 33 / 31 / 27 | 11.0 / 6.2 / 8.0 | 4.8 / 4.3 / 3.5 |
| Next round | 37 / 40 / 41 | 17 / 21 / 19 | 7.2 / 5.6 / 5.7 | 2.4 / 2.9 / 2.5 |

Of the 2,880 fleet-wide causes, 1 had the wrong service or kind before, and 3 after. Those are not diagnosed.

## Wrong answers that the profile showed

- **Request logs as triggers.** A traced service named `card-vault` counts as a tool. Its log of a request with a Visa card was the trigger, at 95%, of a fault for Visa cards,
  and such a line joined unrelated faults into one cause. A record among request logs now reaches only the services that it names, and a usual value is no link.
  An untargeted change joins two faults only if it is more likely than not the trigger of both. The family `change_words_in_request_logs` shows this only weakly:
  the old engine named a trigger in 1 of 24 cases, and the new one in none.
- **One attribute value, two faults.** The merge was in `absorbIncident`, not in the comparison of nodes and zones, as first guessed. A request attribute selects requests and is
  no component, so its fault now spreads only along calls. `two_faults_with_one_value` went from 0 to 12 of 12. Independent faults of a caller and its callee still merge.

## The probability of a trigger

The choice borrowed the weights of mechanisms, and had no labels. It now has five weights, fitted on 230 model-labelled choices, and all tables were rebuilt.

| Measure | Before | After |
|---|---|---|
| Log loss on those choices (in sample) | 0.64 | 0.49 |
| Triggers from 0.9: mean probability; right (in sample) | 0.96; 91% of 32 | 0.96; 90% of 29 |
| Triggers from 0.5 to 0.9 (in sample) | 0.69; 58% of 31 | 0.70; 64% of 36 |
| A likely trigger in `change_unrelated`, which has none, seeds 1 to 24 | 6 of 24 | 4 of 24 |
| A likely trigger where the label names none, six suites, seeds 101 and 102 | 5 of 142 | 3 of 145 |

The four that remain are changes of the blamed service itself, near the onset. The first labels had restarts and messages only where they were right, and so
fitted `TriggerIncidental` as 0.08 instead of -1.45. The fit put a migration of a database's caller at 48%; its distance was then halved, after the tables and the figures here.

| Accuracy, with the other changes since c81d467a | Before | After |
|---|---|---|
| Six generated suites, seeds 101 and 102: top-1; mechanism, of 252 | 223; 218 | 224; 219 |
| Their false causes, of 110 | 4 | 4 |
| `recorded`, `fleet` and the held-out suites with 3 seeds: top-1; mechanism, of 291 | 269; 266 | 270; 267 |
| Their false causes, of 85 | 1 | 1 |

## What remains

- A symptom with z under 10 is compared with the request's own baseline, which gives up to 14 windows for each incident. One explanation for each incident needs the index's
  symptom, with its onset, in place of each request's.
- Evidence still scans rows: its queries group by status attributes, which rollups lack. Request counts differ in nearly every request. Shortening them would make them estimates.
- At the full load, explanation takes 0.7 s and evidence 0.4 to 0.6 s on average, because each scan waits for the slowest node.
