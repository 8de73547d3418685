# Keeping the catalog small for 13 months

## Problem

Every node holds the whole catalog in memory. At 96 MB/s in 128 MiB parts, 396 days are 24.5 million entries. The
checkpoint below takes 368 bytes per entry, so they would be 9 GB on every node, and far past the 30 s limit for a restart.

## Options

| Option | Outcome |
|---|---|
| Parts of several GiB | Not built. Merges hold an output in memory, and a pin on a superseded part would retain far more. |
| An embedded key-value store per node | Not built. It adds a second durable store whose recovery must agree with Raft's, for entries that never change. |
| One manifest file per day | Not built as designed: a day lists 61,800 parts, and at the measured 5 µs per entry a plan on an empty cache would spend 300 ms decoding it. |
| **Manifest files of up to 2,048 parts of one tenant and day, in time order** | Chosen. |

Archiving is not a rewrite: it takes only parts that every readable epoch already sees, so it needs no epoch interval and
changes no plan. Retention ends a manifest file like any part, so pins hold its listed parts too.

An expired file is deleted in two steps, the listed objects and then the file, with a catalog command between them. With
one step, a crash after deleting the file would leave a garbage entry that could never be read again.

## Measurement

`go test ./internal/archive -run '^$' -bench FullRetention -benchtime 1x`: 96 shards, 381 archived days, 15 days of
individual entries, 14,400 pinned epochs and the 23,040 superseded flushes that they retain. One run, on a 32-core virtual
machine shared with other work. Each figure is the worst of all its calls. Manifest files are read from memory, so a real plan
on an empty cache adds one object store request.

| Entries in memory | Checkpoint | Seal | Pin | Plan, 15 minutes | Encode checkpoint | Restore |
|---|---|---|---|---|---|---|
| 961,849 | 354 MB | 28 ms | 3.0 ms | 17 ms | 6.1 s | 4.7 s |

The 15 unarchived days are 96% of the entries. Warm parts cannot be archived, because their locations change with repairs.
