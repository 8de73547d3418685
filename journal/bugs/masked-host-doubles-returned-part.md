# A returned part doubled resent records whose source a rule had changed

Status: open

**Found by** an independent model tester (`masked_host_resend_doubles_returned_part`), in the fix of [the return of an accepted loss](accepted-loss-returns-after-resend.md).

**Symptom.** A rule for `host.name` was added or removed between a batch without `X-Source-Id` and its resend. When the lost object returned, each record existed twice.

**Cause.** The source of such a batch is its host, or a shared source while a rule masks that. The comparison at the return required equal sources.

**Failed attempts** (`changed_host_rule_doubles_returned_part`).

- Taking the masked host for the source of the resend passed a unit test with that assumption, and doubled the records on processes.
- Replacing such a source on both sides by the host under the current and former rules fixed 2 of another tester's 13 sequences of rules, and broke 6. The mask of a masked host differs from that of the
  original. It was undone.

**Rejected.** Ignoring the source would remove the equal records of another sender. An exact fix must store whether a source was derived.

**Cost.** None.

**Test.** In `TestPartReturnsWithoutResentRowsWhoseSourceARuleHasChanged`, the cases with a derived source are expected to fail.
