# Leaving a machine that has vanished

## Problem

A destroyed machine sends no reset. At full load, batches in flight to one waited for the client's 15 s timeout (the slowest acknowledgement was 17 s), although its
shards had new leaders within 2 s. Reads have no attempt timeout, so they waited for TCP keepalives. The promise check hit that too: a generator ended because
the release of a snapshot waited 30 s on a pooled connection.

## Options

| Option | Verdict |
|---|---|
| A shorter timeout | An investigation with `max_wait` can take 10 minutes, and a slow commit would be sent again under overload. |
| TCP keepalives each second | Six generators hold up to 37,000 connections, and a paused process still answers them. |
| After 500 ms without any response from a node, one probe on a new connection for all waiting requests | Chosen. Any status counts as alive. Without a response in 2 s, the requests move on. |

A request is never abandoned when no other node is up, so a slow link cannot make it start over forever. Only the third option was built.
