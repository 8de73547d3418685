# Reports and audit records stored values that a rule selects

Status: fixed

**Found by** an independent model tester (`report_stores_redacted_value`, `redaction_skips_reports_and_audit_records`).

**Symptom.** New reports and incidents quoted cards from older rows or from a filter. The audit kept a value in an indented or reordered filter.

**Cause.** `derived.Writer` applied only erasures, and the audit was masked line by line.

**Fix.** The writer applies the tenant's rules, and then its erasures. The scanner of fields pairs `field` and `value` in any order, and reads filters
in text form.

**Cost.** A tenant with rules has each report, incident and state of a rule group scanned when it is stored.

**Test.** `TestReportIsStoredUnderTheRulesAndTheErasuresOfItsServices`, `TestIndentedBodyOfAnAuditRecordIsMaskedWhole`.
