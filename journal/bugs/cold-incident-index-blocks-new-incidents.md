# No incident could be opened while a cold index was unreadable

Status: fixed

Found by an independent model tester.

**Symptom.** After 14 days without a change, a tenant's webhook and new incidents got 503 while the bucket was down.

**Cause.** Every change reads the last record of the index, which went cold like any row.

**Fix.** The owner stores the index and its active incidents again after a quarter of `tiers.warm`, until the last change has expired.

That alone failed: the search for the last record read the first 24 parts together, cold or not. It now reads the cold ones only if
the others do not suffice.

**Limit.** An index that is already cold, as after a restore, an upgrade or an eviction, is refreshed only after its next read. If its
object is lost before that, the 503 stays until it expires.

**Cost.** An idle tenant's index and active incidents are stored again after each quarter of `tiers.warm`. That record has the new field `ChangedAt`.

**Test.** `TestNewIncidentsAndGroupsNeedNoColdRecord` and `TestIndexIsRefreshedUntilItsIncidentsExpire`.
