# The upgrade from 0.3.0 deleted reports without a grace period

Status: fixed

Found by an independent model tester. A tenant's `retention` was below the default, for which 0.3.0 kept its reports.
The rolling upgrade deleted the older ones within seconds, before `finalize-upgrade`, so a rollback lacked them.

**Cause.** [Reports began to follow their tenant](investigation-report-expires-early.md). That shortened their
period without a change of the policy, and only such a change started a grace period.

**Fix.** Reports are retained for the longer of the two periods until `retention_grace` after `finalize-upgrade`.
Records keep their period, and a new cluster has no such delay.

**Cost.** An optional checkpoint key, `Version040LeaseTime`, from cluster version 4.

**Test.** `TestUpgradeExpiresReportsOnlyAfterAGracePeriod`.
