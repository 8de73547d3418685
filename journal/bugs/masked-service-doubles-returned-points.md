# A returned part doubled resent points whose service a rule had masked

Status: fixed

**Found by** a model developer, with an independent model tester's load script.

**Symptom.** A rule for `service.name` was added after the loss of a part, and some of its batches were resent. When the object returned, their metric points existed twice.

**Cause.** Points are compared after the tenant's rules have masked both. That kept the service of the unmasked one, so the match was unverified, and such matches count only for a whole group.

**Fix.** The comparison takes a masked service from the masked resource, as ingest does.

**Cost.** None.

**Test.** `TestSomePointsOfAGroupAreFoundAfterARuleHasMaskedTheirService` failed without the fix.
