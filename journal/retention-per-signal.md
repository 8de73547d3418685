# Retention per signal, and stored bytes per service

**Problem.** One retention applied to all signals of a tenant. In the simulated fleet, metrics are 7.7% of the merged bytes, spans 14.5% and logs 77.7%
(`epochstore usage` after 3 minutes at scale 0.01), so 13 months of metrics kept 3.9 PB instead of 0.55. Nothing told which service stored what.

## Deletion

A merged part already had one tenant and signal, so no part is rewritten. Everything derived from parts mixed the signals.

| Structure | Chosen | Rejected |
|---|---|---|
| Policy | The old fields keep the longest period, and `ShorterPeriods` lowers it. Dropping that field gives a safe policy for 0.4.0's nodes. | Three periods in place of one, which an old leader would read as none |
| Manifest files | One signal each. An old one is split when its first signal expires. | Splitting all at the upgrade, which costs clusters that never use the feature |
| Rollups | A floor for each table. `Activity` has fields of all signals and lasts longest; a read names the signals whose fields it uses. | One floor, which would turn every count of retained logs into a scan. Rebuilding `Activity` at each expiry, which reads all metrics twice more. |
| Lookup index | A run for each signal, only while spans and logs differ. A mixed run is rebuilt once half of it has expired for one. | Always separate runs, which store an ID twice if a span and a log have it |
| Ingest header | `X-Retention-Seconds` stays the longest, and `X-Retention-Seconds-Logs` and so on are new. | The batch's own period: an agent of 0.4.0 would reject old metrics by that of logs. |

`Instances` expires with the first signal, since its limits fold keys of all. Batch indexes cover all tenants and signals, and last longest.

## Saying "expired"

`ExpiredThrough` was the current value, so a result that used it would have changed under a pin. The catalog now keeps the earlier values for the readable
epochs, and `Snapshot.RetainedFrom` is a function of the epoch. For a shorter signal it also includes the policy's age, because a backfill stores the other signals there.

| Option for investigations | Decision |
|---|---|
| Only add a gap | Rejected. Without any handling, `TestAnalyzeTakesNoExpiryForAChange` gets `no_anomaly` for expired windows, and in 5 of its 10 cases for logs a **cause**: a steady error that "rose from 0/s" where the retained logs begin. |
| Hide the expired signal from all reads | Rejected. Every cache of the engine is keyed by epoch and cells, and would need the mask too. |
| **End the timeline at the newest boundary, unless the signal has no row on it** | Chosen. The cells are in every key, and the result is that of a young tenant. |

The cost: with spans of 14 days, a baseline of a month ago is not used even for metrics. The result says so.
`X-Coverage` first ranked `expired` below `unaccounted`. A query of a range without any row then said `unaccounted`, so only `lost` now precedes it.

## Bytes per service

| Option | Decision |
|---|---|
| Sizes by service in each catalog entry | Rejected. 2 million entries have about 100 services each. |
| Rollups' record counts times the mean size | Rejected. That is the split by rows below, for all bytes. |
| A view that follows every merge | Rejected. It needs its own recovery, backup, erasure and expiry. |
| **A systematic sample of part indexes, weighted by size** | Chosen. It has no state, reads at most 16 manifest files and 512 parts for each signal, and is complete below that. |

The reference is the number of bytes that the merged files lose without the service.

| Input | Median error | Worst | Bytes under a wrong service |
|---|---|---|---|
| 40 simulated services, 2 merges | 0.2% | 2.6% | 0.1% |
| Five unlike services in one block, split by rows | 765% | 3,342% | 56% |
| The same with the section `service_bytes` | 7% | 14% | 1.6% |
| A sample of 800 merges of 200 services, against all parts | 1.5% | 19% | 0.9% |

The simulated fleet hid the second row, because its services have like records. The sample's merges repeat two real ones, so it does not
measure traffic that changes over months. A service that lived for under 1/512 of the stored bytes' time can be missed.

Drawing the sample from 2 million entries took 8.1 s with a sort, and takes 0.9 s with groups by first service, on a busy machine. The reads of the 1,536 indexes come on top.
