# A degraded node masked its audit records without an acknowledged rule

Status: fixed

**Found by** an independent model tester, in the code. It was shown only in a test of the catalog's client.

**Symptom.** The node confirmed rules that lacked an acknowledged one, so its spool and its stored records could have that rule's values.

**Cause.** A change of rules does not wait for a degraded node, but the audit took its lease for a confirmation.

**Fix.** It asks the catalog's leader before it stores a batch, as it does for a read. A record is spooled with its text only if a lease or such an answer has confirmed the rules since its request began.

**Cost.** One request to the leader for each batch of a degraded node.

**Test.** `TestLeaseOfADegradedNodeConfirmsNoRules`, which failed without the fix.
