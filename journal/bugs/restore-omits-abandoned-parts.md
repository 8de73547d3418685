# A restore listed no gap for abandoned parts

Status: fixed

**Found by** an independent model tester.

**Symptom.** After `declare-lost --abandon-data` and a backup, the restore listed no gap, and reads of that time got 503.

**Cause.** It listed only the losses that recoveries and restores had stated.

**Fix.** It also lists the times of the parts without a copy. A resend of those names `admin recover --accept-loss`.

**Cost.** The listed gap spans all such parts of a tenant, so it can include intact times.

**Test.** `TestRestoreListsTheTimesOfAbandonedParts`.
