# One write-ahead log for all groups

**Problem.** A node hosts 12 to 96 replicas. An fsync takes 0.3 to 0.6 ms, so a log per group would cost an fsync per entry. Recovery
must also tell a torn write, which is harmless, from corruption, which means that the node has forgotten an acknowledgement.

## Format

The unit is the batch: one write, one fdatasync, and never two in flight. So only the last batch can be torn, and a valid header after an
invalid batch proves corruption. Per-record framing, as in etcd, cannot prove that, because the sectors of one write persist in any order.
Batches are padded to 512 bytes, so that a write never touches a durable sector. The header has its own position, which makes the old
contents of a recycled file invalid, and a random log ID, so that a payload cannot imitate a header.

Each header also names the oldest needed segment. Without it, a missing first segment looks like a released one.

Three cases came from working through the failures before writing tests:

- After a failed fsync, Linux marks the pages clean. A restarted process reads a valid batch from the cache that is not on disk, and would
  acknowledge it. `Open` therefore writes the last batch again. `waltest` models this.
- On a full disk, the log can still advance into a spare segment, which needs no allocation.
- Snapshots are separate files. As log records, a large catalog snapshot would delay every group's commit, and be copied forward again and again.

## Copy-forward

Rewriting a stalled group's whole log is simplest to replay, but blocks the event loop for as long as that log is large. Copies are
instead single records that do not move the group's last index, at 2 MiB per tick. Replay then needs a map rather than a slice.

## Preallocation

The first version relied on recycling alone. A cluster profile showed fsync at 9% of CPU: a short run, or a growing log, never recycles.
Now a batch of up to 64 KiB that extends the file also writes 512 KiB of zeros.

`BenchmarkDurableAppend`, system CPU in µs per batch, three alternating runs on ext4 at a load average of 100:

| Record | Append | With preallocation |
|---|---|---|
| 1 KiB | 376, 353, 362 | 188, 205, 293 |
| 8 KiB | 430, 446, 270 | 222, 208, 273 |
| 32 KiB | 490, 382, 558 | 150, 258, 290 |
| 60 KiB | 583, 467, 564 | 321, 359, 263 |
| 256 KiB (not preallocated) | 705, 844, 724 | 678, 775, 660 |

The cost is that new segments are written twice. In a full-load profile on real machines, the zeros took 1.3% of a node's CPU, of 6.7% for
the whole log. The two variants were not compared there.
