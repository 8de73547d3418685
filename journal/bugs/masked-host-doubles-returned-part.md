# A returned part doubled resent records whose source a rule had changed

Status: fixed

**Found by** an independent model tester (`masked_host_resend_doubles_returned_part`), in the fix of [the return of an accepted loss](accepted-loss-returns-after-resend.md).

**Symptom.** A rule for `host.name` was added or removed between a batch without `X-Source-Id` and its resend. When the lost object returned, each record existed twice.

**Cause.** The source of such a batch is its host, or a shared source while a rule masks that. The comparison at the return required equal sources.

**Fix.** On both sides, it replaces such a source by the host under the tenant's current and former rules.

**Failed attempt.** Taking the masked host for the source of the resend passed a unit test with that assumption, and doubled the records on processes.

**Rejected.** Ignoring the source would remove the equal records of another sender.

**Cost.** In a tenant that has had rules, the comparison masks the origins of each block that it reads.

**Test.** `TestPartReturnsWithoutResentRowsWhoseSourceARuleHasChanged`, whose cases with a derived source failed without the fix.
