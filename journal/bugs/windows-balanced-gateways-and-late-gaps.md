# Hosts stayed silent after both of their gateways began to declare watermarks

Status: fixed

Found by an independent model tester. Six healthy hosts sent through two load-balanced gateways. Once both declared
watermarks, four stayed `silent`, and investigations were `inconclusive`.

**Cause.** A first watermark ended a relayed origin only if no other sender had ever carried it.

**Fix.** Readers keep the newest time of each sender of such an origin. It ends once every sender of its last 2 minutes has
declared. Stored state is unchanged.

A gateway's batches of 32 KiB or more had been spread, so its stream did not have those origins, as in 0.3.0. An origin with one sender
now also ends 2 minutes after its last delivery if that sender has since delivered the service with watermarks.

Shards join the spread origins of several gateways every 10 s, and keep no list of their senders. But each named gateway has streams of its own
for its spread batches, so a reader knows every sender that can have carried such an origin: those that spread a batch in its last 2 minutes,
and any without a name that has spread its service. The origin ends once all of them have declared.

A [later fix](spread-origins-of-several-gateways-stay-silent.md) excludes the gateways that never carried it.

**Cost.** 24 bytes in a cached view for each of those senders.

**Test.** `TestFirstWatermarkOfAGatewayEndsOnlyTheOriginsThatItAloneCarries`, `TestWatermarksOfAGatewayEndTheOriginsOfItsSpreadBatches`,
`TestWatermarksOfAllGatewaysEndTheOriginsOfTheirSpreadBatches`.
