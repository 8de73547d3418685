# A lagging host was retired by one marker, or with another gateway

Status: fixed

Found by an independent model tester. Remote write stalled after the staleness marker of 1 of 50 series, or one of two
gateways was retired. Both gave `no_anomaly`.

**Cause.** Any marker at the newest time ended the host. `origins retire` closed every origin that the source had
carried.

**Fix.** Only the marker of `up` ends a target, and others are no progress. From cluster version 4, retiring a source
acts as its closure, which readers apply only to origins without another sender. The command now also waits for a held
epoch.

**Cost.** Without `up`, a removed target is silent until an investigation retires it. A shard command has a new field.

**Test.** `TestCollect`, `TestRetiredGatewayEndsOnlyTheOriginsThatItAloneCarries`.
