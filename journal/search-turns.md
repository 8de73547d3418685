# Only expensive searches are limited, and by the queues of the workers

## Problem

0.6.0 limited all investigations of a node by their latency, while any node reported pressure. At the full load that limit was the largest wait: a median of 0.4 to 0.75 s and a
p99 of 3 to 10 s, with a fifth of the cores idle. After a zone outage, requests waited for rollups, the limit fell to 2, and 77% failed. Healthy scopes that take milliseconds waited
behind searches that take seconds. This replaces [one signal of overload](investigation-overload.md#one-signal-of-overload).

## Design

A request's cost is unknown before its screen, so every request starts at once. A search takes a *turn* when it is about to screen over 64 services, has found definite
degradation, or has a named symptom. Turns stop, apart from two, only while half of the nodes are behind, or have investigations that wait for a CPU slot. Heartbeats carry that count.

| Option | Verdict |
|---|---|
| No limit | Not built. In [an earlier overload](bugs/investigations-collapse-under-overload.md), 200 analyses started together and all missed their deadline. |
| A fixed number per core | Not built. Searches that wait for the bucket need no core. |
| Stop at the queue of any one node | Not built. One of 24 is always slow, and its reads go to standbys. |
| Refuse after 10 s, as before | It refuses a burst of 200 that would end after 20 s. |
| **Wait for 30 s; after one refusal, refuse at once behind a wait of 3 s** | Chosen. A burst is served, and a lasting overload gets quick refusals. |

The turn follows the pin, so a refusal can cost two commits and a screen. A request is therefore refused before its pin if a search of the same service waits in a queue that refuses.

**Cheap requests first had no limit at all, which was wrong.** At ten times the capacity in the simulation, 2 of 6,000 were answered, because all shared the processor until their deadline. They now queue too, but only
while half of a node's have run for 2 s and the cluster is congested or behind. Over 300 are then answered, of a possible 600.

Forwarding to idle nodes is deleted without a new measurement: [it rarely happened](investigation-round-trips.md#the-answer), and a coordinator now does little. A degraded node still forwards. Reads still
leave a busy replica, now by the share of busy processors in its heartbeat; the new thresholds are estimates.

## Measurements

In the tests' simulation of one processor at 2.1 times its capacity, every cheap request takes under 1 s, and wide searches get the remaining capacity. A burst of 200 that needs 28 s has no refusal.
On 24 machines at the full load, the wait for a turn had a p99 of 0 in the round that was examined, in which 32 of 200 requests took one. What this change gains apart from the standing analysis was not measured there.

Without a zone and after a restart of all nodes, the record became too old, every request searched, and up to 73% were refused, while the searches delayed the ticks. That build ran two wide searches on each
node, and ignored nodes that were behind. It now runs one, and counts those. This was not measured again.

**`investigations_collapse_around_zone_outage` still fails two checks.** Six nodes shared two cores of a machine with a load average of 75 to 100. With three times the capacity offered, they gave 78 right answers a second
(capacity 62), and 0.9 without a zone (capacity 1.2), which passes. But 60 to 90 s after the return they gave 11 instead of the required 31; the cause is undiagnosed. One attempt took 49 s instead of 45. The wait at the entry
now counts a request's earlier attempts, which can have been the reason. The script was not run again.

## A late record must not become 200 searches

In a later run at full size, 60 to 78% were refused without a zone, and nearly all after a restart. Searches held 12 to 15 CPU slots, and ticks took up to 58 s. The code had four ways into that loop:

| Before | Now |
|---|---|
| After 2 minutes without a tick, every request searched. With a younger stale record, large scopes without an episode and windows after the record did, and projections searched up to four suspects. | The record of over 256 services serves for 15 minutes. A request about the time after it is a projection with a gap, unless its scope is small and has no episode. |
| A search that waited for an overdue tick kept its snapshot, and so repeated that tick after its publication. | It starts again under a new pin once a newer record answers it. |
| 65 and 4,000 services shared a queue that started 12 at once on each node. A search of 60 degraded services was a cheap one. | Three queues by cost, which start 12, 4 and 1. A search changes its queue when its cost becomes known. |
| One refusal made a queue refuse at once for a minute. | That ends when the queue drains, and does not apply while the analysis is overdue. |

| Option | Verdict |
|---|---|
| Answer from the last record when the wait times out | Rejected: the bytes under one snapshot would depend on the load. The record's age is part of the snapshot. |
| A record of any age | Rejected: an idle tenant has no ticks, and would get its last episodes for 26 hours. |
| Project small healthy scopes too | Rejected: their search reads only rollups, and a projection would be `inconclusive`. |
| Share one search among equal requests | Not built. Each has its own pin, and four fifths of a burst are distinct. |

My first restart polled for the record only while waiting. The record also ends the overdue state, so 5 of 20 searches got their turn before the next poll. A search now checks once more with its turn.

**The cost:** after a stale record, a regression that only the request's baseline shows is a gap instead of a cause, or is not examined if most of the window follows the record. A search is still refused after 30 s without a turn.
These changes were tested in virtual time, and not measured under a real overload. The limits count searches, not their CPU time.

## A late host of another service

In the same runs, up to 23% of the answers were `inconclusive` without a fault, because any of 60,000 hosts can start a pod of any service. A verdict now waits only for the known origins of its
services. The late host is a gap, and makes `completeness` `incomplete`. `X-Coverage` and the rules are unchanged. The cost is that `no_anomaly` can miss a pod that has just started there.

Judging the strict entries differently in the report was not built: a fleet-wide answer lists only the 256 signals that cover least, and all tie at the late host's watermark. The evaluators therefore
order them by their own origins. A fleet-wide `no_anomaly` already tolerated 2% of the services lagging, which is about 80 late hosts.
