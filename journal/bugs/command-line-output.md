# Two small faults of the command line

Status: fixed

**Found by** an independent model tester.

**Symptom.** `--json` printed U+009B raw, and `admin release-snapshot` got 404 for the tenants `.`, `..` and `/`.

**Cause.** JSON permits C1 controls in strings. Servers normalize those three names in a path.

**Fix.** `printJSON` escapes them. The release takes the tenant from an optional parameter.

**Test.** `TestJSONOutputHasNoControlCharacter`, `TestOperatorReleasesTheSnapshotOfAnyTenantName`.
