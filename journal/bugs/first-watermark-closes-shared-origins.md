# A gateway's first watermark closed origins that a second gateway carried

Status: fixed

Found by a model developer by reading, and confirmed by a test, not on a cluster. If the second gateway had stalled, windows
were complete without its records.

**Cause.** The first declaration closes the origins of its stream, and a closure at the newest time wins every join.

**Fix.** Readers apply that closure to a relayed origin only if no other sender has carried it, as they do for
`X-Source-Closed`. Stored state is unchanged.

**Cost.** Such an origin that really has moved to the declaring gateway is silent until it is retired.

**Test.** `TestFirstWatermarkOfAGatewayEndsOnlyTheOriginsThatItAloneCarries`.
