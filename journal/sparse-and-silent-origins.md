# Sparse and silent origins

## Inconclusive answers of a healthy fleet

Behind gateways, 28 to 89 of 200 answers were inconclusive. The guess was the 15-minute bound for continuous origins. There were four causes:

| Cause | Evidence | Change |
|---|---|---|
| The benchmark asked 20 s after it had uploaded the current window, within the 50 s in which a Collector can retry | 80, 68 and 30 of 200 in successive rounds after the next two fixes; 2 and 0 before them with a warm-up of 60 s | None. The answers were right. |
| A sparse origin's first record after a pause ended its idleness, which moved its coverage back to the previous record | A record after 700 s without any moved it back by 10 minutes | An origin that pauses is always covered up to the lateness bound |
| Three minutes without an empty 15 s slot made an origin regular, and a pause of 35 s was then a lag | At a rate that fills 90% of the slots, that happens by chance to about 1 in 300 | A pause lags only if its probability is under 1e-8, by the rule of succession on bitmaps of slots and of seconds |
| An SDK lost one metric export | A recorded rolling restart, in 2 of 96 answers | One lost collection is not yet due |

A live fleet of 1,000 services on 3,000 hosts behind 50 simulated gateways, with a span and a log line per host every 4 s, then got `no_anomaly` in 189 of 189 default investigations.

Letting a host with only one sparse signal stay idle for four times its longest interval was tried. It covered a host that had been silent for 12 minutes,
so the limit stays at one interval and 2 minutes.

## Silence

A silent origin stopped counting after an hour. It now counts until there is evidence, and the engine looks for that at the time of the stop, however old.

| Three hosts, of which one stops 4, 20 or 150 minutes before the request | Verdict |
|---|---|
| The other two take its requests | `no_anomaly` |
| Its share of the requests is missing | `inconclusive` |

One host of fifteen is 7% of the requests, which can be within the noise. After an hour, a fall must also be significant. A finished job has no other
instances and no callers, and is excluded after an hour, with a sentence in `gaps`.

Shards do not know which origins are retired. Under heavy pod churn they forget silent ones with the rest, after an hour. Writing retirements back to the shards would end that.

## Closing

`X-Source-Closed` reached only the source's own shard, so 12 of 16 recorded controls were inconclusive; now none is. A relayed origin carries a hash of its sender,
and a closure goes to all partitions. The first version used the sender of the newest record, which closed a pod that a second, slower gateway also carried.
The second gave no sender to origins without a host, which brought all 12 back.

## Backfills

Making every backfill wait 50 s would make each replay and demo inconclusive for that long. Only a gap that the origin's rate cannot explain waits.
A missing first request of a backfill is like an instance that has never sent, and no rule can see it.
