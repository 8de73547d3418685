# The upgrade to 0.3.0 changed the derived source

Status: fixed

Found by an independent model tester. A sender whose resource has only `container.id`, `faas.instance` or
`k8s.node.name` had each retry across the upgrade stored twice, and its next sequence number got 503.

**Cause.** Release 0.3.0 derives a source from those attributes. Release 0.2.0 had put the batches in `@shared-<shard>`
or `@unnamed`.

**Fix.** In an upgraded cluster, an old batch without `X-Source-Id` is also looked up under the source that it has
without a host. A numbered one [continues `@unnamed`](senders-unnamed-stream-takes-other-sender.md).

**Test.** `TestRetryIsLookedUpUnderTheSourceOfRelease020`.
