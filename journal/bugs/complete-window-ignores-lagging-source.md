# A new pod on a lagging host added rows to a complete window

Status: fixed

**Found by** an independent model tester (`complete_window_ignores_lagging_source`).

**Symptom.** A service's window was `complete` with 20 rows, and then had 40, although no watermark was broken.

**Cause.** A service waited only for the streams that had carried it.

**Fix.** With the changes of each cut, a shard reports the times that its named streams with watermarks can still deliver (`pendingTimes`). They limit every service of the signal for the lateness bound,
and make it `estimated` afterwards. Rejected:

- Counting only streams that are over 20 s late, or that were late at their end. The random model showed `complete` windows that gained records in both cases.
- `complete` after the lateness bound. A longer backlog then breaks the promise.
- Sending every declaration to every partition, which is up to 8 times the data.

**Cost.** A window waits for the tenant's oldest open watermark of the signal, up to 2 minutes, and so do rules, unless that stream [is silent](dead-host-delays-every-service.md). A stream that stops without a closure or an end keeps all later windows of its signal `estimated`.
`DeliveredThrough` is unchanged, so causes that rest on absent records are named as early as before.

**Test.** `TestWindowWaitsForTheStreamsOfOtherServices` and `TestRandomFleetIsCoveredOnlyAndAlwaysAfterItsDeliveries`. The former's predecessor and the latter failed without the fix.
