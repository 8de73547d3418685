# One cause, and a few witnesses, for a wide outage

**The rollups lead every degraded service to an origin. The search examines a few services for each origin, and the others become victims of their cause.**
[Investigations](../docs/investigations.md#wide-faults) describes the result. All cases are model-written and model-labelled.

## Problem

The search read details for the 256 worst services, traced 32 groups and examined 32 candidates. A wide fault took all of those, so a second fault was missed, and a
request about any other victim was a search. At the full load, a shared database gave ticks of 10 to 30 s and a p99 of 19 to 30 s, and the record blamed the healthy resolver.
The opposite error existed too: four independent dependencies with one onset became one fault of the network, in 82 of 200 answers.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| How do the limits apply to the remaining faults? | One pass. The screen's excess by peer gives each service's origin, and the limits apply to each origin or class of origins. | A second search after the first cause doubles the tick, and its first pass still costs 256 services. It was not built. |
| What does a victim have? | One symptom of the screen, dated by the cause. An ended episode keeps only the names. | Details for all would follow the number of services. |
| What tells a fault of all calls from coincidence? | The whole scope: many origins, most callees of the class, or several callees of each service | The comparison of spans sees only the degraded services and their neighbours. A uniform prior for the affected share always favours one cause. |
| How does a leaf see DNS or a zone? | Its search takes the fault from the record. Without one, a failed lookup lets the resolver's own log decide. | Its own spans cannot tell a zone from a host. |
| What finds a release inside the victims? | A sample of the new version's latest requests, in which only failures outside all calls count | With retries, failed calls outnumber failed requests, so the rollups cannot subtract them. |
| When has it ended? | When a third of the clearest members have recovered. Later scans mask its cells. | Each service for itself: sparse ones stay "ongoing" for minutes. |

## Measurements

`-suite wide` has fleets of the load generator with 60 to 700 services, 3,000 spans a second, and about 25 requests about each data set. An answer is right if it has every
required cause and no other. Answers about one data set are not independent, so one wrong record costs up to 25.

| Change | Seeds | Right answers |
|---|---|---|
| Before | 1–3 | 316 of 380 |
| Witnesses, victims and breadth alone | 1–3 | 293 |
| With the resolver's lasting message, traced releases, and wide faults subtracted before the candidates | 1–3 | 378 |
| The same | 101–104, fresh | 456 of 500 |
| A fault after two others, without the masks | 1–6 | 137 of 152 |
| With the masks | 1–8 | 204 of 204 |
| Before, without the family `sequence` | 595001–595004 | 429 of 500 |
| **All changes** | 595001–595004, fresh | **596 of 596** |

In the last row, 363 of the 366 requests with a required wide cause were projections. `-suite outages` has other topologies, from the discrete-event simulation: 21 of 24 on
the same fresh seeds, which **misses 98%**. Two have the right causes and one more. In the third, three slow datastores are still one fault of the network.

No grade changed in paired runs of the other suites: 739 cases with the held-out and recorded ones for the first three changes, and 173 for those after the masks. The
changes in between were paired only on 40 cases of `cluster`, and the masks not at all, because they need an ended wide episode. The replayed fleet gave 96 of 96.

**24 machines at the full load**, before the masks: a shared database had 998 right answers of 1,000, the first after 8 s, or 15 s fleet-wide, and a p99 of
2.3 to 5.8 s. DNS had 122 wrong answers of 200 at 15 s, and ticks of 12 to 21 s. The round between the two had a p99 of 13 s. The masks, the evidence of breadth, and the exclusion of
victims from the suspects answer those. They had not run at full size when this was written.

## What failed

- **Fewer incidents made the resolver win.** Three simultaneous incidents, its name and any changed series had always sufficed. Requiring a repeated message was not enough
  either, because a routine template is rare by chance. It must be a warning or an error, or repeat 20 times.
- **Following calls through unexamined victims** made samples of 400 services. A path now ends at such a callee, and joins the cause that the callee can reach.
- **A young DNS fault lost to a zone.** A zone is taken to have a third of the datastores, which fits clients that cache names better than a fault of 80% of the calls did.
  That was the likely reason; the one live case was not reproduced.
- **The first masks were worse than none**, 120 against 137 of 152. The comparison of hosts summed the masked cells, and found the ended zone again.
- **The masks removed the ended symptoms**, through which weaker ones had shared their recovery. An old release came back on a local cluster. A mask now ends those too.
- **One tick lost the diagnosis** of DNS on a local cluster, for an unknown reason, and 61 of 100 answers were wrong. A tick whose sample shows no wide fault now keeps the record's.
- **Without client spans, every service is an origin**, so nine witnesses can miss the cause. Such a fleet is not divided. Its graph came from 16 traces, which made each caller
  a cause: 2 of 6 cases were right, and 4 with a sample of the degraded services' own spans.

## Open

- The screen still runs the detectors on every degraded service, and a sample scans a whole minute of its services. So a tick of a wide fault is far above 1 s and one core.
- A local cluster with four faults in sequence last ran before the final repairs. Its rounds had 39 to 100 right answers of 100.
- A release that only slows a victim is found after 2 minutes at the earliest, and one inside a faulty zone is sometimes missed.
- A fault that begins during a wide one and outlasts it loses its onset to the mask.
