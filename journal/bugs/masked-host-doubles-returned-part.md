# A returned part doubled resent records whose source a rule had changed

Status: fixed

**Found by** an independent model tester (`masked_host_resend_doubles_returned_part`, `changed_host_rule_doubles_returned_part`), in the fix of [the return of an accepted loss](accepted-loss-returns-after-resend.md).

**Symptom.** A rule for `host.name` was added or removed between a batch without `X-Source-Id` and its resend. When the lost object returned, each record existed twice.

**Cause.** The source of such a batch is its host, or a shared source while a rule masks that. The comparison at the return required equal sources.

**Fix.** That comparison uses what the sender has sent, not what the store has derived (`tier/derived_origins.go`). The mask of a host has a keyed hash, which proves whether a named source is that host, whatever the rules were.
A later row is then compared with the rows of the named source at its time, or else with those of the shared one. The search of a resend is as before.
Preferring the row's own source let a tester's masked resend remove the line of another host behind a gateway.

**Still open.** A masked row can [match any host of a gateway](masked-host-matches-any-gateway-host.md).

**Failed attempts.**

- Taking the masked host for the source of the resend passed a unit test with that assumption, and doubled the records on processes.
- Replacing such a source on both sides by the host under the current and former rules fixed 2 of 13 sequences of rules, and broke 6. The mask of a masked host differs from that of the original.

**Rejected.** Ignoring the source would remove the equal records of another sender. Omitting the part in doubt would let one new line of another host [hide it](new-record-hides-returned-part.md).

**Cost.** A return in a tenant with rules computes a hash for each pair of a named source and a masked host in the compared blocks.

**Test.** `TestPartReturnsWithoutResentRowsWhoseSourceARuleHasChanged` failed without the fix, and has other hosts and sources as its opposite. See also `TestResendWithoutAMaskReplacesOnlyTheLineOfItsHost`, `TestResendWithAMaskReplacesNoLineOfAGatewayOfItsService` and
`TestEqualLineOfAGatewayHidesNoResendWithAMask`. On processes, all 13 sequences have exact counts, and equal lines of two hosts are kept.
