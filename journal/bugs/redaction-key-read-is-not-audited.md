# A read of the redaction key was not audited

Status: fixed

**Found by** an independent model tester.

**Symptom.** `GET /api/v1/redaction` returned the rules and the secret of their hashes, and left no record.

**Cause.** The audit skipped every route of the scope `ingest`.

**Fix.** It skips only the `POST` routes of that scope. Each start of an agent now adds a record.

**Cost.** One audit record for each fetch of the rules, also by an agent.

**Test.** `TestEveryReadIsInTheSpoolBeforeItsResponse`.
