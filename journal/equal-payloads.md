# Equal payloads and batch IDs of different senders

## Problem

Two replicas without a host name sent the same delta at a whole minute, or the same log line in one millisecond. The payload hash stored one of them.
Two gateways that both counted their `X-Batch-Id` from 1 lost batches to 409.

## Options

| Option | Outcome |
|---|---|
| Never hash | Every retry of a stock sender after a timeout is a duplicate. |
| Add the peer's address to the hash | A retry through a load balancer, or after a restart, has another address. A gateway has the same one for both replicas. |
| Hash if `X-Source-Id` or a host is stated | A gateway relays two replicas, and a host runs several workers. |
| **Hash if the payload shows that it is unique** | Chosen: span IDs, fine timestamps or a process identity. In doubt a duplicate is better than a loss. |

A batch ID now conflicts only within a stated source and session. Elsewhere it only adds to the hash.

## Spreading a named gateway

The shard must not depend on the encoding, and decompressing every batch twice costs too much. The gzip trailer's checksum is free, but does not tell a gateway
from a host, whose single stream should stay a prefix. The first 32 KiB do both, and the gzip reader inflates that much for any read. Routing takes 0.9% of
the CPU time with batches of 5,000 records.

Release 0.2.0 stored such batches in the source's shard, and the stop for the upgrade causes retries. A spread batch that is older than the leader's process is
therefore first looked up there.
