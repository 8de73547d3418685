# The agent: batch IDs and clocks

## Duplicates

The agent numbered its batches, so the store could not recognize an application's retry. The agent did that itself, while
the original was in the spool: for 5 minutes, and not at all when the spool was full, which is when retries happen.

| Option | Assessment |
|---|---|
| A digest log on the host | 13 months at one batch in 2 s are 270 MB, and it is lost with the disk. |
| A sequence number and an ID in one request | The shard would need to consume a number without storing rows. |
| The digest as `X-Batch-Id`, without a number | Chosen, and the only one built. One batch is in flight, so the order holds. |

This removed the `.sent` files, session replacement, filler batches, and two fsyncs per heartbeat. It costs a second
16-byte index record per batch and a lookup in the cached index files. The agent can no longer answer `duplicate`.

The store files a batch without record times under its watermark, which a late retry would not repeat. Such a batch is
therefore sent without one.

Pending files of version 1 keep their sequence numbers, because the oldest may already be stored. After a gap, the session
is rewritten before any is sent by ID. Otherwise a crash could store one batch under its ID and again under its number.

## Clocks

One reading of a clock that was a day ahead became the spool's watermark, which was durable and never moved back. The
store refused each later batch with 400, and the agent dropped it. A smaller error was worse: a watermark up to an hour
ahead was accepted, and completed windows that had not ended.

| Option | Assessment |
|---|---|
| Limit the wall clock to the monotonic rate | It cannot tell a wrong start from a wrong step, and never catches up after a slow start. |
| The least of the host's clock and the store's `Date` header | Chosen. Two clocks must be wrong. |

No watermark is restored at a start, since the store keeps the highest. A batch that gets 400 is sent again without its
watermark, which also drains a spool that the old agent poisoned.

The clock is only an upper bound. Logs that reached the agent 40 s late had been declared complete, so the watermark now
follows the slowest process of the host. A host with a 60 s metric interval is therefore up to 70 s behind.
