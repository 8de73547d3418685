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
