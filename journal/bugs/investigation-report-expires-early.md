# Reports expired by the retention of `tenants.default`

Status: fixed

Found by an independent model tester. With `default: {retention: 20s}` and `payments: {retention: 90d}`, a report of
`payments` got 404 after 30 s. With the values swapped, it outlived its records.

**Cause.** Reports are stored under an internal tenant, which had no entry in the policy.

**Fix.** Periods and merge windows are looked up by the owning tenant. A period that this shortens
[applies only after the upgrade's grace period](upgrade-deletes-reports.md).

**Test.** `TestReportsFollowTheRetentionOfTheirTenant`.
