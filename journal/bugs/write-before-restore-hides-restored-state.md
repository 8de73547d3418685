# A write before `admin restore` hid or doubled restored state

Status: fixed

**Found by** independent model testers (`write_before_restore_hides_restored_state`, `alert_before_restore_loses_incidents`,
`acknowledged_redaction_rule_is_dropped`); the early resends of `resend_after_restore_doubles` were documented.

**Symptom.** One webhook to the new cluster made all restored incidents of its tenant unreachable. One redaction rule replaced all restored ones, and their key.
An agent replaced its rules by none, and an early resend was stored twice.

**Cause.** The new cluster took writes as if it had no past, and the import preferred its state.

**Fix.** See [the decision](../restore-gate.md). A new cluster on a used bucket refuses writes until its restore or `admin start-empty`, and any other refuses a
backup that overlaps its own state.

**Cost.** A new cluster on a used bucket refuses writes until an operator acts, and one whose bucket does not answer waits for it. `admin restore` refuses overlapping state.

**Test.** `TestNewClusterTakesWritesOnlyAfterItsRestore` and the others of `first_start_test.go`, `TestClusterThatAwaitsARestoreChangesNoTenantState`,
`TestNoBatchIsRoutedWhileARestoreIsPending`, and `TestColdTierOnSimulator` on real processes.
