# The prefix of a spread sender

## Problem

A gateway's batches go to shards by hash. With four of ten shards cut off from the catalog, a snapshot showed batches 3 and 9 of nine acknowledged ones.
Coverage counted only the prefix, but queries returned the rest. Without any fault, the reports of two shards differ by up to 200 ms, so a fast sequential
sender could have holes there too.

A stock sender numbers nothing. Its only order is that a batch was acknowledged before another was sent.

## Options

Only the last was built. The others were rejected on paper.

| Option | Delays in a shard's outage | Drawback |
|---|---|---|
| One shard per sender | That shard's senders | Anonymous gateways cannot be told apart, and one node bounds each |
| Acknowledge after the seal | Senders to that shard | 0.5 s per request, and no ingest without the catalog |
| Acknowledge after a report, and refuse without one | The same | No ingest without the catalog. A Collector's other nine consumers go on, so users still see later rows. |
| Hold every shard's cut | Everybody | A flush raises the cut, so flushes stop, and then all ingest |
| A second cut per shard, for spread rows | Only spread senders | Every read, merge and rollup needs a second log position |
| Log later batches, and apply them after the outage | Only spread senders | Payloads must survive flushes, and be released in order at full rate |
| **Acknowledge after a report, and hold the tenant's epoch** | Tenants with a spread sender | Also delays that tenant's agents |

## Design

The acknowledgement waits until the catalog's leader has a report with the batch. A later batch is therefore reported later, and a seal takes all reports at
once. A node that cannot reach the catalog acknowledges anyway 2 s after its last fenced report. By then that report is too old for the leader, and seals
say that they lack one.

Such a seal pins the previous epoch for each tenant with a recent spread batch. Pins already survive flushes and merges, so no reader changed.

The wait for the report raised the median acknowledgement of a sequential sender of small batches from 3.4 / 3.2 / 3.1 to 4.1 / 3.4 / 3.4 ms, on one busy machine.

The larger price is that a shard without a quorum, which takes two failed nodes, freezes the reads of such a tenant. Its coverage was frozen already. A failover
freezes them for a second or two. The second cut is the way to remove that.

## Mistakes

- The pin of a held epoch hid the pins before it from the loop that sets their deadlines, so they expired at once. The catalog's property test found it.
- The age of a report counted from its receipt, and nothing bounds the delivery. It now counts from the sender's lower bound of the cluster time.
- The age of a held epoch was on the lease clock, which stops without a leader. After a restart, an epoch of an hour ago was a second old.

## Named sources stay in one shard

In 0.4.0 every remote write request of 32 KiB was spread, so one small Prometheus made its whole tenant pay both prices.

| Option | Decision |
|---|---|
| Never spread a named source | Rejected. One stream [takes](remaining-limits.md#one-ordered-stream) 120,000 to 260,000 lines a second, and gateways that share an ID would be refused after the upgrade. |
| A header or setting | Rejected for the same reason: the sender would have to change. |
| The catalog lists the large sources | Rejected. A leader whose copy is behind would store a retry that another shard has. |
| **The source's own shard commits a lease** | Chosen. |

The lease is a bound on the record time, in the log of the source's *home shard*. Another shard stores a batch only after a lookup there
has found the lease and no such batch. The home shard claims the batch's key, then reads the lease, and looks in the other shard if that
covers the batch. So no node needs a current catalog, and a forwarding node's knowledge is only a hint. A source without a lease pays one map entry per
batch. One with a lease pays a lookup per batch, and needs its home shard too.

Batches of 0.4.0 have no lease. Those with records up to 61 minutes after `finalize-upgrade` are therefore looked up where that release put them.
`admin recover` can lose a lease, and moves the same bound.

One source with ten concurrent requests of 8,192 lines, on three nodes with `GOMAXPROCS=1`, stored 1.34, 1.24 and 1.39 million lines a second, against 1.69, 1.55 and 1.55 on 0.4.0 in
alternating runs of 15 s. None was refused. The likely cause is the lookup, which waits at least 5 ms for the confirmation of a leadership. In a rolling upgrade from 0.4.0, every earlier
batch was a duplicate after each node, after `finalize-upgrade`, and after adding shards.

A first design refused every batch in flight when a lease committed. Claiming before reading the lease makes that unnecessary.

## Open

A source with sequence numbers or watermarks stays in one shard. Striping it needs the check for gaps, and the reported sequence, across shards.
