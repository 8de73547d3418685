# Erasure of stored values

## Problem

A trial of 0.4.0 put 300 card numbers into three tiers, and nothing could remove them. A value is in more than the parts: in the shard logs and their
recycled segments, in replaced parts that pins retain, in objects that a backup lists, and in what is derived from rows. Yet a snapshot must keep its bytes,
and a retry must stay a duplicate.

## Decision

Mask values and keep rows, so counts, prefixes and batch indexes stay true. The catalog has each erasure's phase and cursors, its leader coordinates, and
all nodes scan. A phase ends on evidence that a new coordinator can collect again, so nothing else is durable.

| Question | Chosen | Rejected, without a build |
|---|---|---|
| Snapshots | `MaskCommand` replaces a part from the next epoch on, and older pins keep the input, as with retention. | Masking at read time changes a snapshot's bytes. Refusing pins during the scan stops investigations for hours. |
| The secret | AES-GCM in the catalog, under a key in a file of each node that is deleted at the end. | A salted digest of a card number falls to 10⁹ guesses, cannot be searched for quickly, and does not cover a value given as a pattern. Plain rules would stay in the catalog's log and checkpoints. |
| Rows that merges move | A cursor over part IDs. Outputs get higher IDs than inputs, so they are ahead of it. Parts with only rows from after the fence are skipped, so it ends under ingest. | A list of parts from the start goes stale. A flag on each part changes the packed format. |
| Logs and memtables | Leaders mask new batches. Each node drains its batches in flight, each shard commits an empty command, and all flush. The log then starts a new file and deletes the earlier ones. | Rewriting Raft entries. A flush alone misses uncommitted entries, and does nothing if no entry had an effect. |
| Flushed parts | The mover merges them first. | They have several tenants, whose pins would all retain the input. |
| Manifest files | One that lists a match returns its entries to the catalog, and is archived again later. | Replacing it in one command needs up to 2,048 rewrites within one reservation. |
| Backups | The output inherits `AllRowsEpoch`, so it stays in the restore point. | An ordinary rewrite cancels the restore point, so a long erasure would stop all backups, and with them all deletions. |
| A node that is down | The first scan goes ahead. A second one, of the later parts, follows once every node has confirmed. | Waiting first leaves the values readable during an outage. |
| Names of senders | They are reported, and the state is `incomplete`. | Masking them would move rows to other services, and make coverage see a sender vanish. |

A masked part is scanned once more, which verifies it. That needs idempotent masks.

`IsMergeable` had to change with the inherited epoch: an older pin would read the rows of a merged, masked part twice. The simulation in
`catalog/erasure_test.go` checks that.

## Wrong at first

- Only the service, host and `service.instance.id` of rows counted as names. A stream table also has sessions, namespaces, environments, pods, containers and lifecycle
  facts, so `complete` could be false. Each node now also searches its stream tables.
- The progress was committed after each batch of parts, so it showed 0 B for most of a scan of 900 MiB.
- The coordinator kept in memory from when on reservations and garbage no longer matter. Under continuous kills, each new one waited for newer copies, and an
  erasure had not ended after 11 minutes. The catalog now has both times. With a kill every 35 s, one then took 5 minutes.
- A flush without any copy was awaited for ever.
- `--cards` matched 208 of 54 million records of a fleet without cards: digits inside hexadecimal IDs. The finder now skips most of those.

## Measurements

Three nodes on 8 cores of a machine with a load average of 70 to 85; one run each. The large set is 20 minutes of `loadgen`: 54 million records, 878 MiB of hot parts.

| Run | Wall time | CPU-seconds |
|---|---|---|
| One log line: dry run | 2.1 s | 0.6 |
| One log line: until `complete` | 222 s | |
| Large: dry run of `--cards` | 5.0 s | 31 |
| Large: dry run of one value | 4.4 s | 27 |
| Large: dry run of one attribute | 2.9 s | 19 |
| Large: 4.2 million rows masked in 16 parts, and verified | 27 s | |
| The same until `complete`, beside live ingest | 304 s | 261 with the ingest |

The live load had no retry and an acknowledgement p99 of 18 ms, and its counts were exact.

A scan does 1.7 million records, or 28 MiB of parts, per CPU-second. Decoding alone takes 29% of that, which is the roofline of a scan that rebuilds every body. By
extrapolation, an hour of the full load takes 10,000 CPU-seconds without a filter. A service or signal filter skips blocks by the index. The token filters could skip
more, but a value matches in any case and with separators, so they would miss some. Unchanged blocks of logs and spans are copied without encoding.

The rest is fixed: 2 minutes for unpinned epochs, up to 2 for the replaced parts of derived rows, and two backups.

## Limits

- A restore from the last backup before `complete` reports the erasure as interrupted. A restore from one before its start does not know it.
- A dry run is one HTTP request, without progress.
- An object that cannot be read keeps the erasure in `masking_rows` until it is restored, expires, or is accepted as lost.
- Process memory is not cleared, apart from the caches.
