# A symptom index dismisses healthy services before a request examines them

**0.7.0 has [deleted the index](slow-nodes-in-investigations.md#decisions).** The cache of findings remains.

## The problem

With 4,000 services, a round of 200 investigations with their own windows cost 107 CPU-s at c81d467a. Each of its 40 fleet-wide requests ran
about 120 tests on every service, on cells that differed from those of the other requests only at the edges of the windows. A p99 of 0.3 s allows about 2.5 CPU-s.

## The design

- **One cache of findings.** Every step of detection is a pure function of one service's cells. Its key has the timeline, the step's inputs and a
  `rollup.Version`: the oldest epoch that has the same rows in those cells. Nothing is invalidated, and an old pin finds its own entries or computes them.
- **The index is that cache on shared timelines.** The first is that of a fleet-wide request without windows, for each end. The second compares
  the last 16, 32 or more minutes with the hours of the request's baseline, and moves every 2 minutes. Both run the unchanged detectors.
- **It only dismisses.** A service with any symptom from an evidence of 3, or with other signals or peers than before, is screened on the request's own
  timeline, in the same call to its owner. So the reported symptoms still compare the windows of the request.
- **Owners compute ahead,** once a second, at the lowest priority and for at most half of a core. They take an entry once its cells have not changed for a second,
  so late logs delay the work instead of repeating it. Tenants with up to about 64 active services get none.

## What each step gained

`bench investigations --seed 7 --window 10m --baseline-ages 504h --services 4000 --gateways 4`, on five nodes of 3 GiB that shared 8 vCPUs with other work.
The same binary varied by a factor of 1.5 with that load, so the counts are the better measure. All rows but the first replay the requests on the kept cluster, without ingest.

| Step | Screens in a round | Details | CPU-s of `own` |
|---|---|---|---|
| c81d467a | about 390,000 | not counted | 107, whole |
| The index, with any symptom as a suspect | 111,000 | 8,400 | 69 to 85, whole |
| A change that ends before the window is no suspect | 9,500 | 6,500 | 61 to 64, whole |
| Small scopes use the index; shared lookbacks and callers | 6,300 | 3,200 | 6.6 and 7.5, without explanations |
| Clear symptoms skip the second screen | 5,600 | 3,200 | within the noise |

**The target of about 7 CPU-s is missed.** At b5515dd2, under live ingest and with explanations, `first` took 52 CPU-s, `own` 32, 34 and 31, and `default` 24, 14 and 17.
Reading and examining rollups was still over a third of the profile of `own`. Fleet-wide requests missed weak incidents of this seed as before: 151 to 160 of 200 answers were right, against 148.

At the full load, 27 minutes after an onset, some requests missed a failing dependency, and one said `no_anomaly`. [The index was not the reason](missed-faults.md).

The background work took 0.11 cores for 4,000 services, with logs 40 s late, in one profile of 10 s. That tenant had 16 minutes of history. Days of it add about 100 cells
to each entry, which was not measured.

**Roofline.** Lookups alone would move 15 MB a round, or 0.002 CPU-s. Of the remaining 6.6, 2.4 are details of the roughly 70 degraded services on each request's own timeline, 1 is screens,
and 1.3 the coordinators, which still receive and decode about 250 bytes for every healthy service. The rest is the idle nodes and garbage collection.

## What failed

- **Rounded windows reach where the request did not.** Three times, that made most of the fleet a suspect: the time before a tenant's first record was a silence; so were the
  empty cells in the hour of a baseline; and a baseline inside the second window left that without one, which only a run at the full load showed. Each costs time, and no answer.
- **The hour of a baseline can contain the onset.** A user who names the 5 minutes before a release of last month got `no_anomaly`. The second timeline is now also
  searched for an onset inside its baseline, forward and backward in time. Healthy minutes in the middle of a degraded hour are still missed, which c81d467a did not. [A search for the best part](missed-faults.md#a-baseline-inside-a-fault) has replaced that.
- **Rounding a baseline inward** has no such risk, but gives an estimated five timelines for each age of baseline instead of one, at 1 CPU-s each. It was not built.
- **Caching healthy services on the coordinators** was not built either: each of 24 gets under two fleet-wide requests a round, so it would rarely hit.
  Omitting them needs a `Scope` that can lack services.
- **Using indexed symptoms as the findings** would remove most of the details. A result would then compare the time before the onset, not the baseline that the user named.
- The index's reads displaced the decoded cells of degraded services from their cache. Reads that happen once now bypass it.

## Accuracy

| `bench/accuracy` | Measure | c81d467a | With the index |
|---|---|---|---|
| `-suite families -seeds 1` | top-1 of 43 | 37 | 37, the same cases |
| The same with `-added-services 300` | | 35 | 35, the same cases |
| `-suite triggers,sources -seed 5 -seeds 1 -added-services 300` | top-1 of 46 | 38 | 38, the same cases |
| `-suite null -seeds 1` | false cause of 44 | 0 | 0 |
| `-suite large -seeds 20` | false cause of 40 | 6 | 6 |

The index does not change the false causes of large healthy fleets, which have 10 to 30 minutes of history. All six were in fleets of 4,000 services, and five in latency metrics.
Three compared requests with a baseline of only health checks. Keeping those out of a route's usual latency removed all three, but two of the fleets then had another: **5 of 40** remain, on the seeds that
informed that change. The target is 2%.
