# A new agent wrote card numbers to its spool

Status: limit

**Found by** the project's own test.

**Symptom.** An agent that started without the cluster spooled card numbers of a tenant with the card rule.

**Cause.** Release 0.5.0 had removed the refusal, because random hexadecimal lines of tenants without rules triggered it.

**Fix.** A new agent answers 503 to a request with a card number until it has fetched the rules, and accepts the others. Digits inside 1,000 or more
hexadecimal ones do not count. The cost is that a request with an order number like a card's waits for the first contact. Values of other rules, and of rules
that are added during an outage, still reach the spool (`agent_spools_values_of_unknown_rules`): nothing on the host tells them from ordinary text.
[The design](../redaction.md) has the rejected options.

**Test.** `TestNewAgentWithoutTheClusterSpoolsNoCard`, `TestAgentMasksBeforeItsSpool`, `TestNewAgentTakesOnlyALongHexadecimalDumpForHarmless`.
