# Ticks that continue a search

**While its faults are settled, a tick only checks from the rollups that they go on and that nothing has begun. At full size that takes 0.7 s and 0.65 cores, against 2.7 s and 0.9.**
The target of 1 s and 1 core is missed while faults are young (2.4 s, 1.5 cores), narrowly in a healthy fleet (1.1 s), and by far in a wide fault.
[Investigations](../docs/investigations.md#the-standing-analysis) describes the result.

## Problem

Each tick searched the fleet anew. With twelve faults, a search on three nodes made 200 to 700 reads, most of them of raw records. A recent row is on every node, so each such read waits for the slowest.
Without a zone, ticks took 12 to 58 s, the record expired, and the requests became searches.

The samples of an explanation are anchored at the onset. After about a minute they are the same rows in every tick, so that work nearly always repeated a known result.

## Decisions

| Question | Choice | Rejected, and not built |
|---|---|---|
| What is kept? | All diagnoses of the last search, or none | Single episodes. A search judges a change as a side effect or a part of another cause, so one without the known episodes would report those changes as causes. |
| Where is that decided? | After the screen, with one read of the details of the faulty services and of those with a recent onset | After detection, which is safer, but took 0.5 to 1.5 s and scans rows for limits and routes. |
| How do old symptoms reach the present? | The last cell of their timeline grows. | Moving each symptom to the new timeline needs a deep copy of the record. |
| What corrects a mistake? | Causes under a minute old are searched in each tick. Older ones get a review beside the ticks every 20 to 60 s, which the next tick continues. | A search in every sixth tick would again stop the record for its whole duration under overload. |
| What if a search takes over 7 s? | Younger causes are continued too, and only a new fault or a clear end makes a tick wait. | Publishing "changed, not yet explained". A request learns that from the newest cells and the record's age. |
| Does the screen become incremental? | No | In a profile at full size, detection was a quarter of it, and the rest decoding, much of it of the newest cells. A check of those alone would save perhaps half, and find a diluted fault later. |
| How does a young fault get a tick sooner? | A second tick in each window, which reads only the totals of spans unless they have a young symptom | A full tick every 5 s would double the cost of a healthy fleet. |
| How does a cause below the fleet's threshold enter the record? | A request that finds one sends the service to the analyzer, which searches it with the lower threshold. | Adopting the request's result would give the fleet the false causes of all scopes together. |

A hinted cause is adopted only if it is a release, or if the evidence of its attribute value reaches the fleet's threshold. In 330 healthy cases (`null,heldout-null`, seeds from 583001),
searches found six false causes, and none met that rule. A slow canary and a slow merchant that only a scoped search found were adopted in 10 of 10 constructed cases among 300 services.

A review is the only state outside the record. A tick uses it only while the catalog would accept an analysis of its epoch, which keeps erased values out.

## Measurements

[Runs 3 and 5](full-size-runs.md), one each, on different machines and with all other changes between them. Times are the median and the 90th percentile of the means of 10 s. Cores are CPU slots, which include the time that the host withheld.

| 24 nodes, 4,000 services | Before, s | Cores | After, s | Cores |
|---|---|---|---|---|
| Healthy, under 10 minutes of records | 2.1, 2.7; in run 4, 1.0, 1.4 | 1.04; 0.79 | 1.1, 1.9 | 0.61 |
| The first two minutes of twelve faults | 3.7, 5.1 | 1.92 | 2.4, 3.1, twice as often | 1.46 |
| Later | 2.7, 3.9 | 0.90 | **0.73, 1.1**; 22 of 24 were continuations | **0.65**, with reviews |
| Three minutes without a zone | 12 to 20; in run 4, 45 to 58 | | 2.3, 11; at most 23 | 0.76 |
| A shared database's fault | 10 to 29 in run 4 | 3 to 7 | 3 to 8 | 3 to 6 |
| A fault of DNS | 17 to 55 in run 4 | 5 to 6 | 4 to 22 | 5 to 8 |

A continuation spends about 0.35 s on the screen, 0.25 s on its publication, and 0.05 s each on coverage and the details. After a crash of all nodes, the first tick ended after 115 s, when the rollups had caught up.

| Smaller changes | What each gains by itself |
|---|---|
| The previous record predicts the window of a tenant with under 10 minutes of records | One screen instead of two. It is most of the difference in the first row. |
| The record is distributed while it is stored | Nothing that these runs show: a publication took 0.2 to 0.3 s in runs 4 and 5. |
| The publication no longer waits up to 150 ms for all nodes to decode the record | Not measured. A request in the first moments of a record can wait for its node instead. |
| Possible changes are parsed as their reads end, and phrases are looked up by their first letter | `BenchmarkListChanges`: 233 to 185 ms for 8,000 records, and the reads now share the processors. One parse had taken 0.5 s of a tick of 2.5 s. |
| An owner scans the rows of its services concurrently | Not measured. Eight scans had followed each other on one owner. |
| Beside a wide fault, no check of the newest cells, no second screen of its victims, and no search for their new series | Not measured at full size. In run 5, the first two took 1 to 3 s of such a tick. `wide,late`, seed 582001: the same grades in all 174 answers. |

The hints and the last four rows are later than run 5.

**Accuracy.** `bench/accuracy -suite families -seed 584001 -seeds 1 -added-services 70 -ticks 5m` replayed every tick, with a temporary patch that also searched at each continuation.
Of 674 ticks whose first cause was over 80 s old, 526 were continuations, and 515 of those had exactly the causes of the search. In the other 11, from three cases, the search had one more. Those were not graded.
The other suites run too few ticks to reach a continuation. `test/sim` checks the reviews, the bytes of a pinned continuation after the analyzer's loss, and an erasure.

## What failed

- **The first check of a fault's end made nearly every tick a search.** Among twelve faults, some operation of one has always just recovered by chance. Only the fault's own series now ends it.
- **One cause at the threshold came and went,** and kept eleven from settling. In run 5, small faults reached the threshold one by one, so the continuations began only after 2 minutes. Half of the causes must now agree.
- **The second tick ran for minutes,** because further series of old faults kept counting as young. That doubled the cost in the second row.
- **A second fault in a service that already inherited one was missed,** because the screen had no escalations. It now has the cell of the last.
- **The wait without a zone in run 4 was not for CPU slots,** as first assumed: no analysis waited for one. The rollups of all nodes stood still for 30 s behind one new leader that fetched its log entry by entry.

## Open

- A young or wide fault is still explained anew in each tick, with four to six consecutive reads of recent rows. That decides the time to the first right answer.
- A further fault that is weak, or that only raw records show, such as the delay of a queue, waits up to a minute for the review.
- A tick that needs a search does not cancel a running review.
- A healthy tick computes the limits of all services after its screen, which takes 0.2 s.
- No run had nodes at a fixed half speed. Run 5 had one with a tenth of its CPU time.
