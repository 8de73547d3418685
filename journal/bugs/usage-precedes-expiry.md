# `usage` omitted logs that were still readable

Status: fixed

**Found by** an independent model tester, as one failure of `TestLogsExpireBeforeOtherSignalsWhileNodesAreKilled`.

**Symptom.** `usage` stated 0 bytes of logs, a query then returned 37,460 of them, and their objects stayed in the bucket for 8 minutes.

**Cause.** An expiry takes effect at the next epoch, but `usage` measured the parts of that next epoch. In the half second between, the test's query read the
logs, and its investigation pinned them for 2 hours, which rightly kept the objects. The expiry had not stalled. The test failed rarely because a
measurement is cached for 2 s from a seal.

**Fix.** `usage` counts a removed part until the tenant's newest snapshot lacks it. Measuring only that snapshot's parts was rejected, because it would omit
a flush that `admin compact` has just reported.

**Cost.** None known; not measured.

**Test.** `TestExpiredPartCountsWhileNewSnapshotsReadIt`. On three nodes with 60 tenants that were polled in turn, 0.5.0 showed the difference for 4 and 10 tenants in two runs, and the fix for none.
