# Watermarks and the stream table

## Problem

A snapshot must say, per source and signal, how far its data reaches, and give the same answer for two hours. At full load that is
180,000 streams and two epochs a second. Stock exporters declare nothing, so their progress has to be estimated, and an estimate that
is too generous turns late logs into "no evidence".

## Where the table lives

| Option | Outcome |
|---|---|
| In the catalog, per epoch | Not built: 180,000 entries twice a second through one Raft group. |
| The state of a stream after each batch, kept in the shard | Not built. It needs no replay logic, but a shared source with 4,000 services would copy all of them per batch. |
| The table at the last flush, plus the batch headers since | Chosen. The same history is the Raft snapshot, the coverage section of a part and the RPC response. |

A reader keeps the newest table of each shard and fetches only the headers after it.

**Wrong guess: rebuilding the index per epoch is cheap.** On 24 machines at half load, one freshness probe a second per load generator
made coverage 7.5% of all CPU time: each probe read all 96 shards, and each view and each encoding sorted its whole table. Now a
lookup by source reads one shard, a view reuses the previous index unless a stream or service was added, and the encoding does not sort.
These three were not measured separately.

**The completeness check** looked up the service in every stream. It now skips a source whose watermarks are all past the window,
from one contiguous array. `BenchmarkWindowCoverage` (4,000 services, 180,000 streams, all complete, on a busy machine):
47.9 / 45.1 / 47.6 ms before, 8.7 / 8.9 / 9.6 ms after.

## The estimate

These choices come from reasoning about the cases in `internal/coverage/coverage_test.go`. They have not been tuned on real exporters.

- The estimate is the newest record time, capped at the receive time, so a fast clock cannot complete a window that has not ended.
- Once a stream has declared a watermark it is never estimated again. A sender that splits one flush into several batches declares on
  the last, and an estimate from the first would claim too much.
- A sparse stream needs a tolerance, or a host that logs once a minute keeps every window incomplete. The candidates for its cadence:

| Cadence | Fault |
|---|---|
| Advance of the watermark per batch | Backfill in 60 s batches would hide a lag of 40 s. |
| Decaying maximum of the gaps | A baseline and a current window that are a day apart would count as the cadence for dozens of batches. |
| Time span over row count | Too short for metrics, where hundreds of rows share a timestamp. |
| Gap before the newest second of records, second longest of the last eight | Chosen. One outage does not count. |

The interval between arrivals counts too, so a live sender with 5 s batches is not reported as lagging between two of them. The cost is
that up to two cadences of its records can be missing from a window that is called complete. Senders that need more declare watermarks.

Batches that mix hosts go to one fixed source per shard. One watermark per such stream would let a current service vouch for a lagging
one behind the same gateway, so shared streams keep one per service.

A source that is silent on all signals expires by event time alone. A source that is over 15 minutes behind on every signal, but still
sending, is therefore not counted either.

## Open

- In a full-scale run the completeness check was still 15% of a round of investigations, about 300 ms per fleet-wide request, mostly
  in the lookup of the service in each stream. The shortcut above helps only sources that are past the window on every signal.
- Without headers, about 4 of 18 fault-free controls were inconclusive, because sparse logs sent in a few large batches end before the
  window does. One batch that mixes hosts also leaves a shared stream that lags for 15 minutes.
