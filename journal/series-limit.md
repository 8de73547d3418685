# Limiting active series

## Problem

A tenant's `max_series` must reject new series and keep accepting active ones, often in the same batch. Decoding is a pure function of a log
entry, but which series are active is state of the leader.

## Options

These were reasoned about, not measured.

| Question | Rejected | Chosen |
|---|---|---|
| What is refused | The whole batch: one new series would drop a host's active ones | The points of new series, through partial success |
| How replicas agree | Re-encoding the payload: it loses remote write's form and changes the digest | The entry lists the refused rows. The leader decodes twice, only when over the limit |
| Who counts | A share per shard: remote write sends each series to every shard, and OTLP to one, so no divisor fits both | Every node has the tenant's hashes, and broadcasts additions and a refresh every 5 minutes |
| Exactness | A catalog command per new series: a consensus round on the ingest path | Asynchronous reports, which can overshoot by what one round trip admits |

Memory on every node follows the limit, so the design suits limits of a few million series.
