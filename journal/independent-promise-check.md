# Independent promise check

## Problem

The fault suite was written together with the store and uses its client, so both can share a wrong assumption. A model that had written
none of the store did this check. It wrote `test/promises` from the brief, the client contract and the docs, without reading the fault
suite's checker or the client. It then fixed some of what it found, and another model [reviewed those fixes](start-verification-and-scrubbing.md).

## Promises

| Promise | What the record must show |
|---|---|
| An acknowledged batch survives | The final snapshot has it, and `X-Expected-Sequence` never asks for it again. |
| An exact retry never duplicates | With a sequence, an opaque ID or a payload hash; on any node, concurrently, minutes later, with another compression: at most one `stored`, and always the same sequence. |
| A reused ID with another payload is refused | 409 or a retryable status. |
| Batches are atomic, and a snapshot is a prefix per stream | The count and the sum of the records' serials are those of batches 1 to `sequence`, in aggregates, pages, PromQL, LogQL and Jaeger. A read without a snapshot ends at a batch boundary. |
| Coverage is exact | Its watermark and newest record time are those of batch `sequence`, which was sent before the pin returned. |
| Snapshots only grow | Epochs follow real time, sequences follow epochs, and every commit token is included. |
| Reads repeat | One request under one snapshot has one body on every node. That includes coverage and investigations, apart from `id`. Evidence queries return their rows, and a stored result equals the original. |
| Late data is a stated gap | An investigation names exactly the declared streams whose watermark precedes the window's end, and is then not `no_anomaly`. |
| Leases hold and end | No 410 before `expires_at` or the release; 410 after them; 404 for an unknown ID or another tenant's. |
| Freshness | A snapshot lacks no batch acknowledged 10 s earlier, unless a request showed a fault in those 10 s. |
| Refusals are explicit | Only documented statuses, never 500; `Retry-After` and the error body are present. |
| Faults only cost time | Every batch is acknowledged in the end, and no pinned read fails for a minute. |

`TestCheckHistory` changes a valid history in one way per case, and expects the matching violation.

## Method

24 sources send three signals, about 280 batches a second, as protobuf and JSON. Some backfill 8 hours or 20 days, one log stream lags
40 s, and one service gets a faulty release. Tier ages are 20 s and 60 s and the lease is 150 s, so a snapshot outlives every move.

`inject_faults.py` acts only through `cluster.json`: kills of one, two and all nodes, also during a compaction; pauses; empty, old and
corrupt disks, also at a resume of `dev`; the disk of a node that was since replaced; and kills and pauses of the object store. After a
fault it waits for `/ready` and `under_replicated` of 0, as the fault model demands, and then for only 1 to 8 s.

All runs were on loopback on one shared 32-core VM. They have no partitions, and a kill does not drop unsynced writes.

## Findings

| Finding | Cause | Fix |
|---|---|---|
| **Parts were lost.** A node restarted with corrupt files, and another lost its disk 75 s later. Pinned reads then got 503 until their leases ended. | The node was ready and `under_replicated` was 0. Its first scrub was due a minute after the start, and each restart postponed it. | `ff02c94`: checksums for up to 2 s before `/ready`, and a scrub from the start. On a larger disk, corruption still counts only once it is found. |
| After a kill of all nodes, an immediate restart exited, in 2 of 2 runs. A resumed `dev` failed once in the same way. | A process is a zombie before its last thread releases the directory lock and the ports. | `2c84985`, `d72966a`, `6e771d9`: wait for up to 5 s. |
| With the object store down, a cold query had no answer after 100 s. | Each node retried for 30 s, and the query tried every node in turn, twice after a failed hedge. | `3a5fc38`, and a limit on the query's failover. The 503 now comes after 14 s with the store killed, and 24 s with it paused. The first change alone gave 17 to 22 s and over 100 s. |

**The checker missed the first finding.** That run had no violation: only superseded parts were lost, and 503 is a valid answer to any one
attempt. A warning in a node's log gave it away. Since `198087b`, pinned reads are retried and may not fail for a minute, and every kept
snapshot is read at the end. With alternating corrupt and empty disks, the build before the fix then lost parts again and was reported;
the build after it passed the same seed.

Two wrong guesses were the checker's. It compared evidence rows byte for byte with a query's rows, although the two responses may
escape the same JSON string differently; it now normalizes the escapes. And a query model expected `!=` to match an empty array, where the
contract says that some element must match.

## Contract details

One-off scripts, which are not in the repository, checked the rest of the contract: ingest statuses and headers, 16 completeness cases,
`max_wait`, 300 random log queries against a model before and after compaction, 1,365 requests with invalid or extreme parameters (no
500), 10,000 pins, coverage pages of 12,004 streams, retention under a pin, `pinned_only_bytes`, compaction with a node down, and the
rate limit (1.49 MB admitted in 10 s at 100 kB/s with a burst of 5 s). It found three behaviors, of which the last two have since changed
(see [admission](admission.md); time windows now follow each tenant's own retention):

- A JSON batch is identified by its protobuf form. The same ID with other whitespace or another unknown key is a `duplicate`, not a 409.
- A batch larger than the tenant's whole burst is admitted when the bucket is full.
- The shortest retention of any tenant sets the time windows of all tenants. With one of 40 s, a compaction left 1,191 hot parts for 2.5 MB.

## Runs

| Build | Nodes | Faults | Batches | Snapshots | Repeated reads | Violations |
|---|---|---|---|---|---|---|
| With the restart fix only, two runs | 5 | 39 | 156,874 | 1,345 | 62,378 | 0, but see above |
| With all fixes, three runs | 5 | 81 | 226,409 | 1,872 | 93,010 | 0 |
| The same; tier ages of 2 s and 5 s, 15% object store errors, larger batches | 3 | 20 | 70,474 | 558 | 15,994 | 0 |
| Compound faults, two runs | 5, 3 | 34 | 129,730 | 1,147 | 62,086 | 0 |
| **Repeat after the last fixes, at `3911fd8`**: seeds 21 and 22, all 17 kinds of fault | 5 | 48 | 156,495 | 1,286 | 71,482 | 0 |

Each run had 270 to 300 s of load. In the repeat, the longest that a snapshot lagged an acknowledgement was 0.69 s in normal operation
and 9.8 s during faults. During the compound faults it was 11.8 s.
