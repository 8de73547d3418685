# A masked row is taken for that of any host of a gateway

Status: fixed

**Found by** an independent model tester (`masked_host_matches_any_gateway_host`).

**Symptom.** A lost part has a gateway's batch, and a rule for `host.name` is added before its object returns.

- Loss: a new host sends equal lines with equal timestamps, and the 3 lines of another host never return (2 of 2 runs). This predates d62de8b3.
- Duplicate: one host of the gateway also sent directly with the same timestamps, and the gateway's batch is resent. There are 12 rows instead of 9 (2 of 2 runs). This is a regression by d62de8b3. A resend of both batches doubled 3 rows before it too.

**Cause**, by reading. Between rows of a shared source, `canEqual` accepts any mask for a host, although the mask's hash proves another one.
For the duplicate, `hashCandidates` assigns the resent row to the named sender, so the gateway's row of that host takes the masked row of another.

**Attempts.** None in code for this cause. d62de8b3, a part of [the earlier fix](masked-host-doubles-returned-part.md), is kept: 25 of the tester's 30 cases pass, against 22 on its parent and 16 on an earlier build of 0.6.0.

**Cost.** None in speed, availability or format. Keeping d62de8b3 costs the duplicate above.

**Test.** `TestLineOfAMaskedHostReplacesNoLineOfAnotherHostOfAGateway` is an expected failure for the loss. The duplicate has no test.

**Fix.** Since 0.7.0, [rows are no longer compared](../identity-decides-duplicates.md).
