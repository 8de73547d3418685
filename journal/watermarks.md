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

`journal/window-coverage.md` has the cost of the completeness check at full scale.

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

### Irregular streams

Twice the cadence suits periodic senders. Sparse logs arrive at random: with exponential gaps, the chance that a stream has been idle for
over twice the second longest of eight gaps is 6/90, or 7%, so a healthy fleet with a few dozen such streams is often incomplete. The tolerance
now grows by four times the spread of the samples, which is zero for a periodic sender. It is capped at 30 s, because a delay of 40 s must still
show. The gain is small (`bench/holdout`, of which a third of the cases send no headers; one run each):

| Cases | Before | After |
|---|---|---|
| `control`, seed 9001: `no_anomaly` of 100 | 97 | 98 |
| Both controls, seed 7001, variation rate 0.15: `inconclusive` of 100 | 8 | 7 |
| `late_signal`, seed 9001: correct of 100, violations | 99, 0 | 99, 0 |

We had guessed that sparse logs were the main cause. Of those 8 cases, 3 were. Two had hosts that were replaced without closing, and three
had batches that mixed hosts and were never followed by another. The API's rules call both kinds incomplete, and from the stream table they cannot be told from a
host or a gateway that has stalled, so they stay. Crediting a mixed batch to each of its hosts would fix the second kind, but needs the hosts
in every header and a join across shards; it was not built.

## Expiry

A silent source first expired by event time alone, so one that was over 15 minutes behind on every signal stopped counting while it was
still sending. That is a wrong answer: the window was complete without its data.

| "Still sends" means | Fault |
|---|---|
| A batch in the last 2 minutes | The backfill of a baseline from hosts that no longer exist makes every window incomplete for 2 minutes. |
| A batch within a multiple of its receive cadence | An agent that drains its spool sends as fast as a backfill, and a snapshot can directly follow either. |
| A batch in the last 2 minutes, at least 30 s after the stream's first | Chosen. It needs the first receive time in the table: history version 2. |

Estimated streams still expire by event time, as the API states. Otherwise one host with a slow clock would keep its services incomplete for good.
