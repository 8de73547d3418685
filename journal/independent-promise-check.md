# Independent promise check

## Problem

The fault suite was written together with the store and uses its client, so both can share a wrong assumption. A model that had written
none of the store did this check. It wrote `test/promises` from the requirements and the docs, without reading the fault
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
| Summaries are exact | The services overview, which reads the summaries behind investigations, has each service's requests and logs of batches 1 to `sequence` in every 30 s step, also for backfill. |
| A read without a snapshot uses the newest epoch | It lacks nothing of a snapshot pinned 10 s earlier, also during a fault. |
| Late data is a stated gap | An investigation names exactly the declared streams whose watermark precedes the window's end, and is then not `no_anomaly`. |
| Leases hold and end | No 410 before `expires_at` or the release; 410 after them; 404 for an unknown ID or another tenant's. |
| Freshness | A snapshot lacks no batch acknowledged 10 s earlier, unless a request showed a fault in those 10 s. |
| Refusals are explicit | Only documented statuses, never 500; `Retry-After` and the error body are present. No snapshot ends at a batch whose every attempt got 429. |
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

## Second check, for 0.2.0

After 9640243, the Raft loop, the HTTP servers, decoding, the part format, coverage and the summary caches changed. Another model that had
written none of it reviewed the checker and repeated the check. Other models made the fixes.

### Gaps in the checker

| Gap | Addition |
|---|---|
| A service's summaries are cached on its home node, so a stale cache gives equal bodies on every node. | The overview is compared with what was sent, under every audited snapshot. |
| The checked tenant has 4 services and is too small for the summary-only paths. | `-fleet-tenant` investigates the 1/100 load, twice at once and again throughout the lease. Only repeatability and evidence are checked there. |
| No write reached the new HTTP/2 server, and none used zstd. | Writes and their retries mix HTTP/1, gRPC, gzip and zstd. |
| No run had a 429 on a write. | A second checker writes as a tenant limited to 60 kB/s. |

Remote write, API keys, TLS and wrong clocks are still not in this check.

### Findings

The checker as it was reported none of these. The first ended the load generator. The others came from a table of acknowledgement time and
staleness per 10 s, which was made because the maximum staleness, 39 s, matched the length of a pause.

| Finding | Cause | Fix |
|---|---|---|
| 33 s after a machine was destroyed, `loadgen` exited on a snapshot release, and did not verify its counts. | Only ingest had a timeout per attempt in the Go client. Other calls waited on a pooled connection for their whole context. | `41daf95`, made independently after the run's build |
| With one disk full for 25 s, that node's shards refused every write for 24.7 s, although two replicas of each worked. | A leader below its disk reserve kept its shards. | `a0c9382`: it hands them over. |
| A node that resumed from a pause of 40 s answered a read without a snapshot from an epoch 39 s old. A node cut off from the catalog's leader did the same for 20 s. | Such a read used the local epoch at any age, and the freshness check excuses delay during faults. | `a0c9382`: after 3 s without the catalog, the node syncs first or answers 503. |

The checker now has a rule for the last finding. On the two records of that run it reports 330 violations, one per read and stream.
It has none for the second, because the record does not say which fault is in force.

### Changes to fault tests

No assertion, seed or fault was removed under `test/` between 9640243 and 139285b. One limit changed: `TestPinOnEveryEpoch` raises
`object_store.retry_timeout` from 30 s to 24 h, because it now hides objects to keep an investigation in flight. A read of an object that
keeps failing would thus hang that test instead of failing it after 30 s. The test also gained three long reads.

### Runs

On separate machines, each node had 2 cores, and the 1/100 load ran beside the checker. Each run was made once.

| Build | Where | Faults | Batches | Snapshots | Repeated reads | Violations |
|---|---|---|---|---|---|---|
| `f534e24` | Loopback, 300 s, seed 31 | 21 | 75,561 | 613 | 33,147 | No verdict: the shared machine's disk filled, so the record lacks its end. The rest has none. |
| `91d2ddb` | 5 machines, 8 minutes | 11 | 92,104 | 581 | 32,491 | 0 reported; the first finding |
| `91d2ddb` | Loopback, 300 s, seed 31 | 21 | 75,589 | 626 | 37,590 | 0 |
| `8839988` | 5 machines and one added, 9 minutes | 10 | 138,340 | 1,704 | 51,712 | 0 reported; the second and third findings |
| `26d0faf` | Loopback, 300 s, seed 32 | 24 | 80,289 | 664 | 44,934 | 0 |
| **`139285b`, after the last fixes** | Loopback, 300 s, seed 33, all 17 kinds | 22 | 80,559 | 665 | 44,502 | 0 |
| **`139285b`, after the last fixes** | 5 machines and a replacement, 11 minutes | 14 | 134,860 | 1,327 | 39,658 | **3** |

[Guarantees](../docs/guarantees.md#independent-check) has the last run's faults and its counts per promise. During its full disk, the slowest
acknowledgement took 1.0 s. After the machine was destroyed, the checker kept trying its URL, and the timeouts about halved the checker's own rate.

### Open: a release does not reach a partitioned node

In the last run, three reads started within 10 ms after the release of their snapshot was acknowledged, and got 200 instead of 410. Each was on a
node that a partition had separated from the catalog's leader. Two returned totals, which equal the snapshot's; the third was a PromQL rate, for which the checker has no model.

A release waits only briefly, and only for the nodes that are up, as it did at 9640243. A pinned read uses the node's own copy of the catalog. The
contract says 410 without an exception, so the checker's rule stays, and a run with partitions can fail on it. The earlier runs did not hit it.

It is documented and not fixed, because no time remained to check a fix. A sync before each pinned read on a node that has not heard from the
catalog for 3 s would narrow the window, at the cost of pinned reads without a catalog quorum. Closing it also needs the release to wait those 3 s for
a node that does not confirm.

## Third check, for 0.3.0

A model that had written none of the store extended the check, and reread the changes to restarts, leases, retention, merges, coverage
and the agent. The [read lease](read-leases.md) has closed the open finding above.

### Promises added

| Promise | What the record must show |
|---|---|
| A complete window gains no record | Every record before an origin's `covered_through` or an agent's watermark, or in the covered part of an investigation's window, is in that snapshot. Exempt are a batch acknowledged over 50 s after it was generated, and records from over 50 s before the origin's first delivery. |
| One origin never covers for another | The same, with a late host in a current host's batch, and behind a second gateway, Prometheus or application. |
| `no_anomaly` spans only covered time | The same, for given and for chosen windows. |
| Retries without any header are stored once | Each second of each host has exactly its 5 records, also after remote write, spreading, and a kill of the agent. |
| A batch that mixes hosts is atomic | All its hosts are in a snapshot or none, and it stays in later ones. |
| A wrong clock only delays | All of the above with wrong clocks on nodes, the agent and a sender. |

Record times follow from the batch index, so one count by host and second shows which batches a snapshot has. `test/stocksenders` is
that workload and checker, and both the promise check and the fault suite run it. The agent's faults have their own random source,
so each seed keeps its schedule of faults.

### Findings

| Finding | Found by | Fix |
|---|---|---|
| With all clocks 1 minute ahead, young origins counted as backfill, and were complete up to their newest record. | Reading; then seed 1, 43 violations | An origin keeps its first receive time. |
| After one shard's outage, a gateway's window was complete while that shard's batches were in backoff. | Reading. Without the fix, the new test counts 331 such windows. | The reorder bound starts at the end of the outage. |
| A restarted node led a shard before it had the catalog, and gave batches the delivery time 0. They completed their windows at once. | Seed 3, 9 violations. The run before had passed. | Such a leader first gets the catalog's time. |
| A witness whose own connections were reset relayed a voter's old report. | The author's journal | [Narrowed, not closed](restart-without-timeouts.md) |
| After downtime, one leader with a slow clock rejected current records. The agent reported rejections after an answer from such a node. | Reading | Both use a second clock. |
| `expires_at` came from the receiving node's clock. | Reading | It follows the seal. |
| `Compact` waited out the pause after a slow planning pass, and could time out. | Tests under load | It ends the pause. |

Two reports were the checker's own errors. It took the origins that an agent's first watermark replaces, which are listed as `retired`,
as complete. And it lacked the backfill bound. That bound is a real limit: an origin that is 40 s late, and whose first delivery an
outage delays by 10 s more, has no reorder protection for its first records. The store cannot tell it from an upload of old data.

### Changes to fault tests

| Test | Judgement |
|---|---|
| `kill_all_and_lose_one` | It gained only `declare-lost`. |
| Consensus harness and rollback tests | As strict. The 3 s silence timeout of the random test became "a replaced disk is lost", which is the product's rule. |
| `test/upgrade` | It had stopped comparing watermarks, services and late counts. Restored; only the state is omitted. |
| `TestPinOnEveryEpoch` | Its guard counts superseded bytes, because pins retain none. The disk limit is unchanged. Its long investigation now names a filter, because rollups answered the old one at once. |
| `TestPinnedReadsOutlastMergedParts` | Sound: it measures the files before its last reads, so those follow the deletion. |
| `TestShardMatchesModel` | Its spills meant "any delivery time" by tick 1, since all were 0. They now use the highest tick. |

### Runs

| Where | Faults | Violations |
|---|---|---|
| Fault suite, seeds 0 to 3, 400 to 402, and 500 to 502 with mostly clock faults and restarts | 164 | 0 |
| Promise check on loopback, 240 s, seed 41 | 16 | 0 |
| **`dff6b81`**, 5 machines, 6 minutes; [counts](../docs/guarantees.md#independent-check) | 7 | **11,611** |

### Wrong clocks

The last run was the first in which reused IDs and `expires_at` were checked under wrong clocks. It had two power losses, two partitions, a destroyed machine,
one clock 3 hours ahead and another 3 hours behind. The [cluster clock](cluster-clock.md) has since fixed its findings.

| Finding | Cause, from reading | Proposed fix |
|---|---|---|
| 31 reused IDs with another payload were stored, from 6 s after the clock jumped. Every other report that names a stream is in the same 9 streams, whose sequences these batches shifted. | `getRecentTimes` and the ID's index record both use the leader's own clock. | Take the receive time from the seal plus monotonic time. Let the fault suite reuse IDs too. |
| A pin 1 s after the restart of all nodes had `expires_at` 3 hours late; 4 reads then got 410 before it. | Probably the first seal took the median of too few heartbeats. Since `expires_at` follows the seal, a node with a right clock passed that on. | Seal only with the clocks of a majority. |
| Two shards looked stalled until their leader's slow clock was corrected. | `convertReportTimeLocked` cannot tell a slow clock from a delayed report. | Date reports by the last heartbeat response. |

## Fourth check, for 0.3.0

A model that had written none of the store repeated the check after the cluster clock, the stamp in memory, held epochs, incremental
coverage, the rollup journal, and queries from rollups and indexes.

### Promises added

| Promise | What the record must show |
|---|---|
| A stock sender is shown only as a prefix | With or without a snapshot, a read that has a batch has every batch of that sender and signal that was acknowledged before it was first sent. A new gateway sends bursts in order, and goes on during faults. |
| Reads of stock senders repeat | Origin listings, investigations with given and chosen windows, and counts have one body for 2 minutes, on random nodes. |
| No result depends on rollups | The fleet's counts at a step of 30 s, which rollups can answer, equal those at 15 s, which they cannot. Its quantiles and default investigation repeat. |
| `expires_at` is a lease after the pin | It is within 30 s of the median lease. |

With held epochs disabled, the first rule reported 13 holes in 16 split partitions of the fault suite. It reported none in
`TestShardOutageCompletesNoWindowEarly`, whose isolated shard acknowledges nothing.

### Runs

Five machines of 2 cores, with the 1/100 load, and the agent on one of them. The stamp was deleted after each power loss. Each run was made once.
Both load generators verified their counts.

| Build | Faults | Batches | Of stock senders | Repeated reads | Complete windows | Violations |
|---|---|---|---|---|---|---|
| `ae774bd`, 620 s | 6 power losses (2 of all nodes), 3 partitions, a pause, an old and an empty disk, a destroyed machine, a kill; two clocks at a time off by 90 s to 26 hours | 119,311 | 13,915 | 25,430 | 5,544 | **132** |
| `39535c1`, 430 s | 2 power losses (1 of all nodes), 4 partitions, 2 pauses, a slow link, a slow disk; two catalog voters 3 hours ahead, and later behind | 92,338 | 9,872 | 22,900 | 4,068 | **1** |

### Findings

| Finding | Cause | State |
|---|---|---|
| A process was killed and restarted 15 s after a machine was destroyed. The catalog waited 3 minutes, until `declare-lost`. All 132 violations are reads that failed meanwhile. | A witness needs the connection to close within 0.5 s of its last answered poll. A killed process of 2.9 to 5.1 GB took 0.61 to 0.93 s to close its sockets. The fault suite's processes are small. | [Fixed since](restart-after-a-slow-exit.md) |
| Nine restarts after a power loss rebuilt all rollups. | The manifest was renamed without fsync. | Fixed: none in 6 restarts |
| With two of five clocks 3 hours ahead and two correct nodes cut off, a pin had `expires_at` 3 hours late. | The median is that of the reachable nodes. | Fixed by `5268b9c` |

**The checker missed the last finding**, because nothing read that snapshot after its real lease. A table of lease lengths showed it. The new rule
reports it on the same record. Only one pin fell into that time, because the pinners were waiting for the cut-off nodes: partitions are sampled thinly.

### Changes to fault tests

Each replacement was run against changed copies of the code that it guards.

| Test | Judgement |
|---|---|
| `TestExitEvidenceNeedsAVoterThatSeesTheExit` | Its rule is gone. The replacement runs real replicas, and fails for 4 of 4 mutations. |
| The two clock tests of `control` | Weaker: the package passed without the reference time, and without the count of pending clocks. `TestClusterTimeIgnoresAMinorityOfWrongClocks` is back, and fails for both. |
| The query reference model | As strict. It fails without deduplication of named traces, and with deduplication of other requests. |
| The clock of the `tier` tests, `f104c7e` | By reading: it only advances the time under the lock. No assertion or limit changed. |
| The rejoin tests after the fix for slow exits | As strict: the same assertions, and 5 of 5 mutations of the new rule fail. |

## Fifth check, for 0.3.0

A model that had written none of the store repeated both schedules after the fixes of the fourth check.

### Promises and their checks

| Promise | Checked | Added | Left to other tests |
|---|---|---|---|
| Durability | Final snapshot, expected sequences | | Failed fsync |
| No duplicates | Retries with and without IDs, also through the agent | | Retries after hours; 60,000 agents at once |
| Repeatable reads | Queries, PromQL, LogQL, Jaeger, coverage, investigations | Exports in three formats | Upgrades, restores |
| Leases | Length, expiry and release, at 150 s | Overlapping pins: 32 around a partition that had 3 | 2 hours; retention and disk pressure |
| Prefix consistency | Sequenced and stock senders | Totals of JSON Lines exports | |
| Completeness | Origins, agent watermarks, investigations | | Retirement; the bounds of 2 and 15 minutes |
| Freshness | Senders with batch IDs, commit tokens | Gateways, Collectors and remote write | Delivery by the agent |
| Explicit refusal | Statuses, `Retry-After`, a limited tenant | | A 20x burst |
| Faults only cost time | No pinned read fails for a minute | Nor does a write | |

The rule for writes was wrong at first. It gave 1,690 reports on 27 batches of the limited tenant, because gRPC reports a rate refusal as
`UNAVAILABLE`. A 429 on the stream now restarts its timer, and the same record has no violation. One batch of that tenant waited 130 s.

### Runs

Five machines of 2 cores each, with the 1/100 load, whose counts were verified. Each run was made once. The second schedule gained a destroyed
machine and, 15 s later, a kill of another node.

| Build | Schedule | Batches | Of stock senders | Repeated reads | Complete windows | Violations |
|---|---|---|---|---|---|---|
| `4d79294` | Second, 560 s, before the additions | 114,552 | 12,796 | 30,449 | 5,095 | 0 |
| `7a0e882` | First, 620 s | 122,563 | 14,141 | 18,215 | 5,947 | **8** |
| `7a0e882` | Second, 560 s | 115,558 | 12,816 | 28,260 | 5,870 | **26** |
| `7a0e882` | Loopback without that load, seed 54, 16 faults, a limit of 60 kB/s | 9,073 | 5,520 | 31,188 | 5,267 | 0 |

Both earlier fixes hold. None of the three kills needed an operator; two of the processes were measured, at 4.1 and 5.0 GB. Every `expires_at`
on separate machines was 141 to 150 s after its pin returned. Staleness was at most 3.0 s in normal operation, and 26 s during faults.

### Finding: a late process joins a running agent

All 34 violations are false completeness of the application that is 40 s late, before any fault. The agent declared a watermark 9.2 s before
the start, while that application's records began 40 s before it. No record was lost.

After its first 2 minutes, an agent's watermark is 10 s behind the processes that it knows, and never decreases. The current application's
request arrived first. **Earlier runs missed this** because their load began within those 2 minutes; these agents had been idle for over 4, by
accident. Restarting the 2 minutes at the first request would hide only this case, since a process can join at any time. A watermark that is at
least 50 s old would match the bound of other senders, and delay coverage by 40 s.

It reproduces on a `dev` cluster whose agent has had a current process for 2 minutes: `covered_through` of a joining process was 25 s after its
newest record. It is **open**, and stated as a limit.

### Changes to tests

`da28fb1` made `TestReservationsCoverTheLiveHeap` use stop-the-world collections, and **was weaker**. Above Go's memory limit, the first sample
outlasted the stalled requests, so the worst mutation passed. `7682fda` disables that limit.

| Mutation | Failing cases before | `da28fb1` | Without the memory limit |
|---|---|---|---|
| No reservation for query bodies, 3 runs | 3 of 3 | 0 | 3 |
| None for uploads, exports and PromQL, 3 runs | 9 of 9 | 8 | 9 |
| Every reservation divided by 4 | 7 of 9 | 4 | 4 |
| Every reservation halved | 2 of 9 | 1 | Not run |

In the last two rows, the old test also counted garbage as live. Without a mutation, the final test passed 5 of 5 runs. Its first case remains the
least sensitive, because its baseline can be 170 MiB too high.
