# A repeated listing could fail after its part was archived

Status: fixed

- **Found by:** An independent model tester, as a lead.
- **Symptom:** By reading: the cached units of a listing lacked the entry that a node needs once the part has left the
  catalog for a manifest file.
- **Cause:** The cache key identifies rows, but the value also had the locations of an earlier plan.
- **Fix:** The entries come from the current plan.
- **Test:** `TestCachedFirstRowsUseTheEntriesOfTheCurrentPlan`.
