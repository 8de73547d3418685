# A rolling restart to a longer retention deleted acknowledged records

Status: fixed

Found by an independent model tester. `tiers.retention` went from 30d to 90d. A restarted node acknowledged 1,000
records of age 60 days, and all were deleted.

**Cause.** A node admitted by the longer of its own and the catalog's retention, but deletion used only the catalog's,
which was that of its leader's file.

**Fix.** Nodes admit by the catalog's policy alone. Each node reports a differing policy in its heartbeat, and the
leader commits the union, so a longer retention applies with the first restarted node. The script's other case is [the
reports' retention](investigation-report-expires-early.md).

**Cost.** A new heartbeat field, which 0.3.0 ignores.

**Test.** `TestRecordsAreAdmittedByTheRetentionThatDeletesThem`, `TestCatalogRetainsWhatAnyNodeDoes`.
