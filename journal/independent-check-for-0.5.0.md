# Independent check for 0.5.0

## Question

Five voters, write-through, restore points and `admin recover` were tested on one saturated machine, where a killed process keeps its page cache and a
partition is a proxy. Do the promises hold when a power loss drops unsynced writes, disks are destroyed, and zones are delayed or cut off, on processors
that are not saturated?

## Method

An independent model tester, which wrote none of the product, ran nine nodes on virtual machines with 2 cores, in three zones 2 to 8 ms apart. Two more
machines ran the clients and the eventually consistent object store simulator. That took 30 core-hours.

Two clusters shared the machines and the faults: one with default settings, and one whose data was hot for 30 or 40 s and warm until 4 minutes. The load was
`loadgen --verify` at a scale of 0.001 or 0.002, and 71 numbered, unnumbered, spread, late and backfilling streams whose every record was compared afterwards.
Except in run 2, `promisecheck` and a second checker of histories ran too. They checked durability, duplicates, prefixes, pinned reads, leases, stored reports,
rollups against rows, and coverage. The median CPU use was 64 to 83%, including the network's tunnels, so the times below are no benchmarks.

## Runs

| Run | Build | Faults | Result |
|---|---|---|---|
| 1 | 2e15df0d | A zone cut off, and one without power, each with power losses of other nodes; power loss of all; two empty disks during a bucket outage; two old disks | **70,018 rows and one pin's coverage lost** |
| 2 | 1f019af6 | Either side of a partition killed, `admin recover`, and its return; a third cluster's roll from 0.4.0 with a partition and a power loss; the loss of all disks | No duplicate. Every lost acknowledgement was in a stated period. |
| 3 | ec869602 | Two empty disks during a bucket outage, then two more; a zone's disks with a power loss of another node; one-way and changing partitions; then `admin recover` without six nodes, which returned behind a partition | No loss, duplicate or changed read in 142,084 batches and 10,899 repeated reads |
| 4 | b275e06b | The link between two zones cut; two machines destroyed during a bucket outage; power loss of a zone, of another node 5 s later, and of all; an old disk; then the loss of all disks | The same in 141,905 batches and 13,329 repeated reads, after the resend |

No log had a panic. Five restores with 7 to 18 shards lost 25, 51, 132, 148 and 235 s. The resends stored exactly what was missing, apart from the numbered
batches that a recovery had lost. In run 4, the resend started 30 batches before the restore point.

On one machine, a restore with `merge_delay: 1h` lost 224 s. The resend was exact after two further losses of all disks, one during a restore, and after the
restore of a backup of 0.4.0. There, 27 cases of stalled, late and ending instances were each investigated 16 times, against the records that had been withheld.

## Findings

| Finding | State |
|---|---|
| A move by age took a part without an object from three files to two, so two lost disks lost rows. | Fixed, and checked in runs 3 and 4 |
| A lost third file was neither replaced nor counted. The next double loss destroyed a pin's stream history. | Fixed, and checked in run 3 |
| With that part lost, the status stayed critical, but `admin recover` said that every part had a copy. | Not checked again |
| A result said that at most 6% of the traffic was missing while 18 to 22% was, if the stalled pod's share had risen. The end of a stalled pod hid its missing records, and so did a restart for a moment. | Fixed and checked. A share that rises within 5 s of the stall, or after it, still exceeds the bound. |
| A running instance that has never delivered is not mentioned. | Documented limit |
| After a recovery or a restore, ranges with lost records that were over 2 minutes late read `estimated`, and one `complete`. | Fixed up to an hour, and checked in run 4. Older backfills remain. |
| The restore of a backup of 0.4.0 stated no loss in coverage. | Not checked again |
| After a recovery, the exact resend of each of 595 lost numbered batches got 409, "used for a different payload". | Not checked again |
| A second restore said that all batches before its own point were duplicates, although the first one's loss had not been resent. | Changed after the last run |
| If one zone is cut off as another returns, a majority can wait for the witnesses of a suspension. 47 of 71 streams paused for up to 42 s. | Documented limit. The cause is inferred from the code. |
| A power loss at the moment that a zone was lost stopped the catalog until that zone's nodes were replaced. One 4 or 5 s later did not. | Documented limit |
| With only the link between two zones cut, snapshots were stale for all 50 s, and every node stayed ready. | Known issue |
| After a recovery, a restore point waited for 3 min 16 s for 30 uploads with a healthy bucket. The loss of 235 s in run 4 also followed node faults. | **Cause unknown.** It leaves little margin to 5 minutes. |
| Fenced nodes that met behind a partition ran the old catalog, and copied the live backups to `abandoned-backups/`. They exited when it healed. | No loss in 3 minutes, but the bucket is not fenced. |
| The 404 for a report that a restore has lost can take 10 s. | Open |
| The simulator read the metadata of every object for each listing, and collapsed at 27,000. | Fixed |

One guess was wrong: `backup_failing` seemed to keep a stale cause after a bucket outage, but the simulator's listings did fail.

Not run: a zone outage at a high load, disk pressure, a real S3 server, and any build after b275e06b.

## Review of the changed fault tests

With five voters on five nodes, the random faults of two nodes no longer took a majority from any group. They now run with three voters too, and a new test fails
three of five. The test of a spread sender's prefix runs with both counts. The other changes are as strict as before, with one exception: no test of real processes
resends a partly restored batch any more, which a backup of 0.4.0 still needs. That passed once by hand.

## Second check

### Question

Degraded nodes, cut links, the release of suspensions, the bucket's fence and backpressure were tested one fault at a time on one machine. Do the promises
hold when a slow disk or link coincides with a partition or a real power loss, and while clients keep reading from the degraded node?

### Method

Another model tester ran d93a6a07 on nine machines with 4 cores in three zones, without added delay, and two for the clients and the bucket: 16 core-hours.
The two clusters, the load at a scale of 0.002, and the checkers were as above, with `test/promises` added. A new client ignored `/ready`. It read its own writes
on the degraded and isolated nodes, and read on all nodes after each release. It also compared the bytes of `/api/v1/changes` and of investigations between nodes.

| Faults, each run once on both clusters | Result |
|---|---|
| A delay of 300 ms on one node and 20 disk operations a second on another; the first is then cut off, and a third loses power | Degraded after 10 to 14 s |
| A loss of 20% on one node, and a one-way cut between the other two zones; again with a second slow node | **Reads on ready nodes got 503** |
| A cut between two zones, and a power loss in the third | One end was taken out after 5 s. |
| A zone loses power, or twice is cut off, as another returns | In the one case that was measured per node, no write to the majority failed or took 4 s. |
| 10 disk operations a second on one node, and a power loss of another | For about 6 s before the detection, some writes on all nodes failed or took over 4 s. |
| On one cluster, a burst of 1.5 million records a second, and a zone's power loss while its backlog drained | The burst got 429, and was stored exactly. No probe of another tenant failed on a running node. |
| `admin recover` on one zone, while the other two acknowledged batches behind a partition | They exited within 6 s of its return. All 3,099 lost batches were stored once when resent. **Three ranges with lost records read `complete`.** |
| The loss of all disks, 4 minutes later | The restore point that was noted was 2 minutes old. The resend was stopped unfinished after 20 s, without a duplicate. |

Before the recovery, there was no loss, duplicate, broken prefix, changed read or false coverage. `promisecheck` had 62,550 batches and 22,485 repeated reads,
and `test/promises` 747 windows of `no_anomaly`. In the whole run, no read succeeded after a release, against 48,458 answers of 410. All 2,711 lists of changes
and 2,920 investigations, 2,290 of them with a chain, had the bytes of the first answer under their snapshot. One read timed out on a node that had lost power. No log had a panic.

On one machine, ae530811 went through a recovery, the loss of all disks and a restore. The resend stored exactly the 2,527 missing batches.

### Findings

| Finding | State |
|---|---|
| The recovery ended its gap before the fence had stopped the lost nodes. Their last batches read `complete`. | Fixed by ae530811, and checked with local processes before and after |
| Lost records after the gap's end still read `complete` if the sender's clock is 20 s ahead, or if the lost nodes cannot reach the bucket. | At 95bc4e58 they read `estimated`, but still not `lost`. |
| If a link is cut and the third zone's only voter is degraded, the end that is taken out keeps its leaderships. With five local nodes, 42 of 95 writes to ready nodes got 503, from 15 to 45 s after the cut. Without the slow node, none of 180 did. | Fixed by b3b3c51d, and checked locally. 4 of 184 writes still failed; at least one went to a down node that was briefly ready. |
| A degraded node that is cut off becomes ready again after 2 s. An isolated zone stays ready for 12 s, and all its writes fail. | Known issue |
| Ranges with lost backfills that are hours old read `estimated`. | As in the first check |

One guess was wrong: pauses of 10 to 20 s during a zone's partition looked like slow elections. A probe of each node showed that the clients had kept choosing the isolated nodes.

Not run: sustained overload, so backpressure from merges and rollups is unchecked; a CPU quota; wrong clocks on nodes; a real S3 server.

## Third check

### Question

The handover of `admin add-shards`, rule evaluations and incident notes were tested where a killed process keeps its page cache. Do they stay exact when a power loss
drops unsynced writes in the middle? And with the symptom index and the lookup index, do reads repeat across machines and restarts?

### Method

A third model tester ran b8f7ea5c on six machines with 2 cores in three zones, 2 to 8 ms apart, and one for the clients and the bucket: 5 core-hours. In 5 minutes the
shards went from 2 to 4, 12, 24 and 48. Within about a second of each command, a zone lost power, all nodes did, or a zone was cut off. The status confirmed that the power
loss of all interrupted the handover. There were also two single power losses, a one-way cut, a pause and an empty disk. Samples of the reads and retries were repeated after
another power loss of all. A backup was requested right after a change to 96 shards, and restored into 5, which were doubled at once.

The senders were 84 numbered, keyed, anonymous and remote write streams, some idle or up to 30 days late, with gzip bodies of one or two members. One named source passed
the rate at which it is spread. `loadgen` sent 240 services, which also got failed spans up to 15 minutes late. 28 rules ran every 5 s, with a `max_wait` of 30 s.

Four runs on one machine (09988727 and 048cf9a9) had kills and partitions, one of them with three voters and five faults after each command.

| Checked without a violation | Separate machines | One machine |
|---|---|---|
| Batches of the 84 streams, counted exactly | 21,498 | 34,614 |
| Their exact retries, each a `duplicate`, also after the restore | 32,909 | 58,250 |
| Snapshots with a prefix of each stream, in the order of spread batches | 214 | 735 |
| Repeated investigations with equal bytes | 438 | 1,270 |
| Repeated stored reports | 148 | 358 |
| Repeated `compare`, `order_by` and `count_distinct` | 336 | 1,051 |
| Repeated ID lookups, whose first answers had the expected row counts | 1,716 | 4,206 |
| Recorded and `ALERTS` samples without a gap, a duplicate or a restarted `for` | 1,646 | 2,561 |
| Acknowledged notes, each stored once | 692 | 1,126 |
| `test/promises`: acknowledged writes, and repeated reads | 40,323 and 7,089 | Not run |
| Records of `loadgen --verify` | 6.7 million | Not run |

### Findings

The first three came from up to 24 alerts whose conditions stayed true while a sender buffered for about 110 s, with a `max_wait` of 20 s.

| Finding | State |
|---|---|
| A restore resolved every firing alert of senders without watermarks. | Fixed, and checked at df4ac1ed with senders that return after 30 s. Later ones are a known issue. |
| Late data resolved an alert if another job or Prometheus server had a timely series with the same `instance`. | Fixed, and checked at df4ac1ed |
| An alert on the average of a recorded series resolved once its sender caught up, because the incomplete samples stayed low. | Fixed, and checked at df4ac1ed |
| A hold of 5 s by one incident ended another's hold of 30 days on the same snapshot. So did a release of the snapshot. | The first is fixed and checked. The release is now documented for admins and clusters without keys. |
| Once, a restore also resolved the alerts of a sender with watermarks that had stalled before the backup. | Not diagnosed. The case did not recur on separate machines, and was not run after the fixes. |

Three expectations of the checker were wrong. Groups evaluate at different offsets, and the links of an incident's Markdown name the node that was asked. `held_until` grew when
another incident held the same snapshot, and a restore ends holds. The inspected differences between reads of incidents were all of these kinds.

Not run: a high load, an upgrade from 0.4.0, wrong clocks, full disks, bucket outages, API keys, `ServiceDegraded`, the default `max_wait`, and the accuracy of causes. The last fixes ran only on one machine.

## Fourth check

### Question

No fault run has had a manifest file, because a part is archived only 6 hours after its commit. Do counts, retries, ID lookups, pins and restores stay exact when
power losses and partitions interrupt the archiving and the expiry of manifest files? Does the relief of a saturated leader, which only a unit test bounds, settle on
separate machines? And does an erasure hold through a power loss, and on a node that missed it? A power loss and a node with its own processors need separate machines.

### Method

A fourth model tester ran 69f4768e on six machines with 2 cores in three zones, and two for the clients and the bucket: 12 core-hours. A build overlay archived
2 parts after 60 s instead of 64 after 6 hours, and paused before each commit, so **the product's own constants have still not run**. Data was hot for 40 s and warm until
4 minutes. The clients were those of the third check. A new one counted, looked up and resent batches of archived days, which kept gaining late records, and of a day that expired under its pin.

| Run | Faults | Result |
|---|---|---|
| 1: 10 minutes, 44 archivings, 4 to 24 shards | Power losses of a zone, of two single nodes and twice of all; a zone's disks lost during a split; a zone cut off, cut one way and paused; a bucket outage | No violation in 112,900 batches, 41,600 exact retries, 15,700 repeated reads, 3,326 rule samples and 1,440 notes. `loadgen` verified 8.5 million records. |
| 2: all pins released, 58 more archivings | A bucket outage, a zone cut off, a power loss of all | 5,465 counts and 2,186 ID lookups were exact. The expired manifest file's objects were deleted, but no fault hit that moment. |
| 3: 294,000 records a second, which saturated the nodes | Busy loops on three nodes, a power loss, and by chance 65% of steal time on one | 123 million records were exact. **Two pinned reads got 429 for 72 and 97 s**, which `test/promises` reports as 13 violations. |
| 4: all disks lost, restored into 5 shards, doubled at once | | Archived counts, lookups, reports and notes were equal, and 6,800 resends were duplicates. |

In run 3, the node with steal time gave up three of its four leaderships, and no other node followed. The busy loops moved none. The burst limit refused some batches of the
new tenant for all 7 minutes, and one waited 131 s. Reads are the lowest class, so the 429s are explicit refusals and no broken promise, but a saturated node can refuse a small tenant for that long.

Two reads of incidents differed only in `held_until`, as in the third check. An archive pass deletes expired objects only after it has archived everything, which took 5 minutes
with the overlay's pauses. Only parts that are older than every pin are archived, so a hold of 30 days delays all archiving by that long.

### The new features, on one machine

A different random value went into each of 52 fields of OTLP, remote write, Loki pushes, changes and incidents. The search shares no code with the store: it reads
the responses of every read API, and every file and object with its zstd and gzip frames expanded. Before an erasure, it finds all 52.

| Subject | Cases | Result |
|---|---|---|
| Redaction | All tiers, JSON, the agent's spool, 29 spellings of cards | Only incident notes kept a value. That is fixed and checked. |
| Erasure, six runs | A node that is down, a `-lost` directory, an old disk, data of 0.4.0, a held pin, retries, a restore | Three leaks with the state `complete`, below. At 43b7c4c6 nothing was found. |
| Sign-in, with a mock provider | About 35 kinds of wrong, expired, foreign or missing credentials on up to 100 routes; gRPC; cookies; a tail; a withdrawn key; a provider that is down | No find in 3,225 requests |
| Audit | An accepted and a refused request per route; kills; a node without a quorum; cards and tokens in requests | Each had its record. The agent's poll of redaction rules has none, like its ingest. |
| Retention per signal | 13 minutes with a pin, and a kill every 37 s | Exact counts and bytes, and no cause from an expiry. An idle log segment keeps expired rows. |
| Loki push | 14 valid and invalid bodies, each sent twice | No find. As documented, a retry with times in whole seconds is stored twice. |

| Finding | State |
|---|---|
| An erased value with a quote or a non-ASCII letter stayed in audit records, which had it escaped. | Fixed and checked |
| `--attribute` left values in reports and incidents that quote them without their key. | Fixed and checked |
| `--attribute` ignored the keys of a JSON text body. | Fixed and checked |
| Under continuous faults, two erasures were unfinished after 17 minutes, mostly waiting for the reservations of crashed writers. | Changed by 645fbb75 |
| After two disks were lost at once, snapshots under a minute old got 503 for up to 36 s. The repair then outlasted the 120 s of `inject_faults.py`, which ended the run (seed 63) without a verdict. | Known issue. All 72 streams were exact afterwards. From reading, the inputs of a finished merge need only two files, and count in `under_replicated` until they are deleted. |
| With seed 62 at a load average of 330 on 32 cores, service overviews failed for over a minute, across four restarts of all nodes: 82 violations. | Not diagnosed. At a load average of 100, that seed had none in 168,339 batches, and no read took over 12 s. |

`test/promises` now also checks ID lookups, comparisons, rule evaluations, notes, Loki pushes, redaction and an erasure. Sign-in, audit and retention per signal are
not in it, since it needs a cluster without keys or expiry.

### A whole lease

Three local nodes ran 69f4768e for 2 hours and 10 minutes with the default lease, and the overlay's constants for archiving. Two tenants were each pinned twice, 5 minutes apart.
Under the first pins, parts were merged, moved to the bucket and archived into manifest files. Under all, one tenant's rows and the other's oldest day expired.
Every minute, 636 requests of all read APIs were repeated on random nodes.

| Measure | Result |
|---|---|
| Faults | 91: 50 kills of one node, 11 of two and 9 of all, 7 empty disks, 6 bucket outages, 5 pauses, 3 SIGTERMs |
| Repeated reads | All 77,592 had the first bytes. |
| End of the leases | 67 to 69 s after `expires_at`. That is plausible for the time without a catalog leader, which was not measured. |
| Reads after that | All 2,226 got 410. |

### After the last fixes

d7ff94ae, with the same overlay, ran on six such machines for 13 minutes: 6 core-hours. The faults were power losses of one node for 40 s, of a zone and twice of all, a zone cut off
during a split from 4 to 12 shards, a zone's disks lost, a paused zone and a bucket outage. 99 archivings and two erasures ran through them.

| Checked | Result |
|---|---|
| 104,000 batches, 28,700 exact retries, 15,800 repeated reads, 2,878 rule samples, 1,300 notes, and `loadgen --verify` | No violation. 15 reads of incidents differed, the 11 that were kept only in `held_until`. |
| An erasure of 51 values that the APIs had returned | It took 9 minutes. No value was in any node's responses, in 9,564 files of the nodes, in their logs or in 9,458 files of the bucket. Counts were equal, and retries were duplicates. |
| The erasure of `test/promises` | It took 10 minutes, and so ended after the load. Its pins kept their bytes, and one export afterwards had neither value. |

Not run: a real S3 server or identity provider, TLS, wrong clocks, disk pressure, an erasure at a high load, and a fault during the deletion of a manifest file's objects. The whole lease
preceded retention per signal and erasure. `go test ./test/fault` was left to CI.
