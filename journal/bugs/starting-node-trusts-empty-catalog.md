# A starting node dropped webhooks and sign-outs, and stored unmasked audit records

Status: fixed

**Found by** an independent model tester.

**Symptom.** Until a node had loaded the catalog, it answered a webhook or a sign-out with 200 without any effect, and lifecycle facts with a final 409. Its audit records kept the values of redaction rules.

**Cause.** It took the empty catalog, with cluster version 0 and no rules, for the current one.

**Fix.** Those requests confirm the catalog before they read the version. Audit records get the tenant's rules again when they are stored, which waits until the node has registered and holds a read lease, since
a node that is cut off can lack a newer rule too. Until then the spool lacks their text.

**Cost.** Audit records are masked twice. They are not stored during an outage of the catalog, and if their node stops before that ends, [some lose their text](stop-without-catalog-loses-audit-text.md).

**Test.** `TestNodeWithoutTheCatalogDropsNoRequestAndStoresNoUnmaskedText` and `TestIsolatedNodeSpoolsNoAuditText`, which failed without the fix.
