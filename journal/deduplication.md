# Deduplication

## Problem

An exact retry must never duplicate data for 13 months, a reused ID must get 409, and 30,000 new batches a second must not read files.
Kafka remembers five batches per producer and ClickHouse a finite window of hashes; a retry storm overflows both.

## Design

The key of a batch is a hash of its ID *and* its payload, filed under the newest record time as sent. An exact retry reproduces that
time, so it names the one file that can have it, at any age. For a sequence number that is already used, a hit is a duplicate and a miss
is a conflict: no digest has to be stored beside the ID. An opaque ID needs a second key without the payload, filed by receive time.

A batch that is newer than every other batch of its source cannot be a retry. That one comparison serves the common case, and
`TestRetriesAreRecognizedAfterMergesAndFailover` checks that new batches of all three forms read no file over 70 flushes.

| Choice | Alternative | Reason |
|---|---|---|
| 16-byte records with 80-bit keys | 8 bytes, as first planned | A false hit discards a batch. 10^12 lookups in files of 2 million 64-bit keys would make one about 10% likely. The other 6 bytes give a duplicate its original sequence number. |
| The catalog lists the files | A list in the shard's state | A flush already commits them there. A replica restored from a Raft snapshot first waits for its catalog to reach that flush. |
| Idle streams spill into the index | A table that only grows | Daily redeployment of 60,000 hosts would leave 71 million streams in 13 months. |
| Heartbeats are filed under their watermark | One file for all untimed batches | That file would grow by gigabytes. |

Logs with whole-second timestamps and no ID are stored each time, by contract. A node that repeats its forwarding after a failover would
duplicate them on its own, so each request also has a random delivery ID.

## Failures

- **A spill could reuse a sequence number.** With batch A in flight, then a spill, then batch B checked before either applied, B
  recreated the stream from the number before A. This case had been noticed in the design and dismissed as negligible. The model test
  found it in its 153rd run. An entry now records the index at which it was checked, and has no effect if its stream was spilled since.
- **A deposed leader reported a gap.** Under overload on 24 machines, a sender with one batch in flight got "expects 60" after 60 was
  acknowledged. A leader answered gaps from its own state, which is stale once it has a successor. Duplicates and conflicts are safe
  to answer from such state, because it only grows; a gap is not. The leader now commits an empty entry before it reports one.
- **The model was wrong once.** After that change, a batch that waits at a gap can be overtaken by its own retry and correctly gets
  `duplicate`. The model had required that the batch was stored before the call. It now fails if a call's own entry is called a duplicate.

## Does the model test detect faults?

`go test ./internal/shard -run Model -rapid.checks=3000`, with one rule removed at a time, one run each:

| Removed rule | Passing runs before the failure |
|---|---|
| An entry counts only in the term of its check | 0 |
| Opaque IDs and hashes ignore the session | 1 |
| The shortcut considers spilled streams | 9 |
| A retry waits for the batch in flight | 14 |
| File lookups cover the replica's flushed index | 423 |
| No effect after a spill | 470 |
| The sequence is checked again at apply | 1,061 |

The default of 100 runs would usually miss the last three, so use the long form after a change to this package.
