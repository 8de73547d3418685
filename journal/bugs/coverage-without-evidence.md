# Coverage that lacks the evidence to decide

Status: open

**Found by** the developers. Each of these was designed, and rejected for the stated reason.

| Name | Missing evidence | Rejected |
|---|---|---|
| `refusals_hold_only_five_minutes` | A refusal names a tenant and a signal. A node refuses before it decodes the batch, and a gateway's batch can have any origin. | Holding every origin that has not delivered since the refusals began. Each service is assumed to have idle logs, so a tenant that stays throttled would never be covered. |
| `lost_backfill_reads_estimated` | The record times of a lost batch are lost with it. A recovery already extends its period to the late streams that it knows. | Calling all earlier time `lost`, which ends `no_anomaly` for every baseline until retention has passed. |
| `moved_origin_is_reported_as_untracked` | Whether an unreachable shard has a newer copy. | Postponing the spill of a full table, which refuses new streams for a false gap. |

The first two were also built, passed their tests, and were undone. Each has two histories that leave the store the same state:

- A sparse origin that is idle while other senders are throttled, and one whose own batch is refused unread. Without the bound of 5 minutes, the first was never covered, against P52
  (`TestRefusalsDelayOnlyTheirTenantAndSignal`). Watermarks separate them, and hold for any time.
- A lost batch of current records, and a lost backfill. With all earlier time `lost`, `TestWindowWithALossIsNeverCovered` and `TestNoWindowBeforeALossIsProvenComplete` failed for the first. No such window is `complete`.

Cost: none. Investigations state a gap for refusals of over 5 minutes. They had one only while the window was uncovered.

**Test.** `TestWindowIsIncompleteDuringLongRefusals`, `TestWindowOfALostBackfillIsLost` and `TestMovedOriginIsNotForgottenBesideAnUnreachableShard` are expected to fail.
