# Hosts stayed silent after both of their gateways began to declare watermarks

Found by an independent model tester. Six healthy hosts sent through two load-balanced gateways. Once both declared
watermarks, four stayed `silent`, and investigations were `inconclusive`.

**Cause.** A first watermark ended a relayed origin only if no other sender had ever carried it.

**Fix.** Readers keep the newest time of each sender of such an origin. It ends once every sender of its last 2 minutes has
declared. Stored state is unchanged.

**Cost.** 24 bytes in a cached view for each of those senders.

**Test.** `TestFirstWatermarkOfAGatewayEndsOnlyTheOriginsThatItAloneCarries`.
