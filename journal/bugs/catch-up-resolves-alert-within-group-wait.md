# An alert that fired shortly before its group caught up never paged

Status: fixed

**Found by** an independent model tester. It was a regression of the shift `evaluation_delay`.

**Symptom.** While a late host kept a group `max_wait` behind, 2 of 12 alerts of 70 s got no notification.

**Cause.** The firing was sent with the present as its start. The host returned within `group_wait`, the group caught up at once, and the resolution reached Alertmanager before its first flush.

**Fix.** An evaluation stores when the resolution is due with the shift of its firing. Until then Alertmanager gets the firing again, also from a new owner. The incidents get the resolution at once.

**Cost.** Such a resolution, and the later transitions of its labels, reach Alertmanager up to `max_wait` later. The wait ends 5 minutes after the shifted start, so a longer `group_wait` can still miss the alert.

**Test.** `TestResolutionInACatchUpKeepsTheDelayOfItsFiring`, seen failing.
