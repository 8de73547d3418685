# An agent forgot its redaction rules

Status: fixed

**Found by** an independent model tester.

**Symptom.** An agent spooled selected values after a full disk, a flipped bit in `tenant.json`, a new key, or contact with a new cluster before its restore.
A review added saved rules that do not compile.

**Cause.** Each of these led to the state of an agent that has never seen a rule, or to an outdated file that passed for current. Revision 0 replaced any rules.

**Fix.** One state says what the agent knows. The file has a checksum, a failed write is repeated, and a file whose rules cannot be replaced is emptied, which works on
a full disk. Lost rules refuse every request until a fetch. Rules under another key refuse what they select, since masks of another tenant would destroy values.
Revision 0 removes no rule, and every run fetches once. The cost is 503 in an outage after those faults, and that an agent keeps masking for a new cluster without rules.

**Test.** `TestRequestsUnderEachKnowledgeOfTheRules`.
