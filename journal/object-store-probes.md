# Noticing a bucket that does not work

A wrong secret passed the start, `/ready` and `admin status`, and showed 14 days later, when the first part was due to leave the warm tier.

| Option | Decision |
|---|---|
| Refuse every start | No: a bucket outage plus a restart would stop ingest, which needs no bucket. |
| Fail `/ready` | No: all nodes share the bucket, so a load balancer would remove all at once. |
| Refuse only a node's first start, on a permanent error | Kept. It waits at most 2 s, and does not read back, because visibility can take 5 s. |
| Probe every 30 s, and report in the status | Kept. The status asks each node, because a secret can be wrong on one. |

One query sent 153 requests to a bucket that answered 403: the client did not retry, but the query engine took the error for a failed node. The
error code `misconfigured` now ends that failover, and stays a 503 so that no sender drops a batch.

Uploads send `Content-MD5` instead of a CRC header, which some S3 servers lack. Its cost was not measured; at the usual 600 MB/s it is 0.2 cores at full load.
