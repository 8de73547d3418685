# Independent check of the redesigns for 0.7.0

A tester who wrote none of them listed their promises, and checked what clients sent and got back under faults. All runs were in virtual time, apart from the pages.

## Promises and results

| Promise | Method | Result |
|---|---|---|
| Any two machines can be lost, also while a zone returns with snapshots | A zone is down for 25 to 105 s, a third of the time with the bucket. Two other machines are destroyed before, during or after its return. Exact counts, pins and resends; 45 seeds. | No loss or duplicate. If they are lost before the return, a group can wait (5 of 15 seeds) for `admin recover`, which loses nothing: they were both witnesses of a suspension. |
| A pin keeps its rows through series merges and unarchiving | Late metrics for an archived day, pins between them, crashes, an erasure and a restore | **A pin gained rows** in 2 of 4 seeds. Fixed; none of 12 since. |
| A continued tick misses no second fault or end | A generator that shares no code with `loadgen`: 296 services in three trees with a shared chain of five; eight scripts of faults | Right in five, apart from one `no_anomaly` 39 s after a rise of 35 ms. In two of the three where the fault moves, **the old cause stayed** for minutes. Fixed since; these scripts were not run again. |
| No `no_anomaly` for a regression that only the baseline shows | The same fleet, with a baseline of four days ago | Right in a leaf. **`no_anomaly` in an entry service.** Fixed. |
| Stale records, named symptoms and victims | The same fleet, with power losses of one node and of all | No wrong cause, and no `no_anomaly` during a fault |
| The same bytes on every node; evidence replays | About 360 requests, repeated up to 6 minutes later without caches | All equal |
| A `complete` erasure leaves no copy that the store made | Six rules that copy a label, each erased by attribute and by value | **Five of 12 were `complete` with a copy.** Fixed. |
| No page is lost | A real Alertmanager with its default timers; 48 alerts of 42 to 66 s, senders cut off for 8 to 87 s, and each node killed once | 48 pages, one for each |

## The faults

- **The pin.** An unarchived part has no `BeginEpoch`, which the archive took to mean that every epoch reads it. A second archiving dropped its visibility. With the product's
  delay, that needs a pin of over 6 hours, such as an incident's. An erasure of 0.6.0 unarchives too. The first version of the test never reached that code: a part must be 2 minutes old to be archived.
- **The baseline.** Any sign of a service counted as the record's judgement, so a weak one hid a regression of any size. Callers usually show it too, which is why only an entry service failed.
  Without a sign, three times the latency had evidence of 8.0, under the fleet's threshold of 8.7, and no gap. Without an episode, signs now hide nothing, and a weak suspect is a gap or, if gross, is searched.
  That adds one read when such a suspect exists. Its cost at full size was not measured.
- **The erasure.** Copying rules were listed only at the end, and deleting the rule is what an operator does first. They are now listed at the start too. An annotation such as `user{{ $labels.id }}` counts as one.
- **The moved fault** is not from a redesign: a symptom is sampled at its onset. A search now reads the rollups of up to 4 origins. If one has recovered and the symptom goes on,
  it samples the time since, and divides the symptom only if that leads to another origin (`moved_origins.go`). The origin must keep over half of its requests: without that condition, the test of a circuit breaker blames the caller.
  The ended symptoms could not be the trigger, because a dependency need not have a symptom of its own. A first version also sampled the cell of the recovery, and found the move 20 s later in 2 of 4 cases.
  Five moves, each with failures and with latency, are right 50 s after the move. `families,triggers,timing,outages,heldout-faults` with `-seed 771001 -seeds 3` give the same summary before and after in all 297 cases,
  so they show no harm and no gain. `null` has 2 false causes of 44 before and after. A continued tick sees no move between a service and its dependency, so the review does: 80 s after it in the test fleet.
  Not done: a generated family of moves, the suite `wide`, and the cost of the added read at full size. A caller that takes over and fails before over half of its calls looks like a circuit breaker, and is still missed.

## Tests that had become weaker

| Test | Change | Now |
|---|---|---|
| `TestTransfersEndForAnyCoreCounts` | 30 minutes to settle instead of 10; lasting transfers where no assignment has room | 10 minutes again, in 20,000 checks. The exception stays, because it is the design. |
| `TestLeadersAreBalancedThroughoutAZoneOutage` | 64 transfers instead of 40, and 4 leaderships instead of 5 | The old limits with room; 56 and 4 when saturated |
| `TestSlowNodeShedsOnlyWhatItCannotSustain` | It may keep 1 leadership instead of 2. | Unchanged |
| `TestDamagedObjectIsRestoredBeforeAFileIsDropped` | None in effect | |
| The tests of traced copies and of cut templates | Deleted with their mechanisms | The known issues state what is lost. |

No test in `test/fault` changed.

## Cached results, digests and the keys of IDs

A second tester compared [them](promql-result-cache.md) with evaluations of samples, and [searches for IDs](short-ids.md) with scans of memtables. **No answer differed.**

| Method | Size |
|---|---|
| Cached graphs over stored digests, with resets, staleness markers, late rows, two tenants, and equal requests of which one is cancelled | 14 seeds of 40 graphs |
| Substrings and labels of IDs of 4 to 17 characters, in flushed and merged parts | 400 seeds |
| Label values of ranges that divide a part, with attributes that shadow each other | 200 seeds |
| Three processes: 0.6.0, this build before `finalize-upgrade`, 0.6.0 again, and this build, with merges by each. Then late rows, and pins that outlast a shorter retention. | 710 checks, in one run |

The first three are tests, with fewer seeds. The last had too few parts to be sure of using the lookup index, whose extension was only read, and no nodes of both releases at once.

## The ground truth for sparse faults

[The change](small-segments.md#the-ground-truth) is lenient, but its threshold follows from the generator alone, and a false cause is still wrong. Two faults were fixed:

- Any `inconclusive`, and "the smallest detectable change is unknown", counted as a stated limit.
- Only a round's log line and JSON had the count from which the earlier figure follows. The table now has that share and its p99, as *strictly correct*.

Quote both figures, because these remain:

- Ten is an expectation, not a count of the generator's records, and no bound for every method: the product itself finds 9 of 26 faults below it.
- The reason for ten is a fleet of 4,000 services, but it also excuses a request about one service, and a full release.
- The limit's value is not compared with the fault. The stated seven or so bad requests are necessary, not sufficient: of the faults with 10 to 29, fleet-wide answers found 28 of 54.

## Not tried

Overload on processes with CPU limits; retention during series merges; logs, metrics and late senders in the large fleet; a pin for its whole lease; records that are stale for minutes. Forwarded requests were only read:
the entry node authorizes, and the tenant and the key travel with the request.
