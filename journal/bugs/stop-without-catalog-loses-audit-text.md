# A node that stops without the catalog loses the text of audit records

Status: limit

**Found by** an independent model reviewer of the promises. Release 0.5.0 kept that text.

**Symptom.** After the stop, the records from the outage had no URL, body or error. So had the record of a tail or an export that had begun earlier, and returned data.

**Cause.** The spool [lacks the text](starting-node-trusts-empty-catalog.md) while the node can lack a rule, and the last record of a request superseded the first.

**Fix.** The text is spooled if the node has confirmed the rules at any time since the request began. Resolving a snapshot does that, so a read of rows keeps its text. An investigation that a degraded node passes to another does not, until its record is stored a second later.
A record without text takes that of another record of its request.

**Why the rest stays.** A node that is cut off sees the same whether or not a rule has been acknowledged meanwhile. If it writes the text of a later request, it stores a selected value in the first case, against the promise of redaction.
If it does not, a stop loses the text. Encryption changes nothing while the key is on the same disk, and a node that starts without its peers can get no other key.

**Cost.** Requests that begin without the catalog, and so read nothing, lose their text at a stop. Their principal, tenant, route and status stay.

**Test.** `TestTextSurvivesAStopIfTheRulesWereConfirmedDuringItsRequest`, which failed without the fix, and `TestExpiredLeaseConfirmsTheRulesOfEarlierRequests`.
