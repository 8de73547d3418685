# Longer listings omitted rollbacks

Status: fixed

**Found by** an independent model tester (`change_listing_omits_rollback`).

**Symptom.** A version that returned was listed only after 10 minutes of absence in a listing of an hour, and after 10 hours in one of a day.
Long listings dated a release up to an hour early.

**Cause.** The absence was counted in cells, whose length grows with the range.

**Fix.** The cells around each change of the set of versions are read again by the minute. An absence counts if the version's earlier pauses make it improbable:
below 1% if another version has started since, and otherwise below 0.01% and for ten minutes. So a sparse canary starts once.

**Cost.** One more read of rollups for each coarse cell with a release. A service that runs several versions in over 24 cells is refined only where the set changes.

**Test.** `TestChanges` (`datedCases`), in listings of 1, 6 and 48 hours.
