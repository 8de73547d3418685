# A changed mask hid the stored rows of a resend

Status: fixed

**Found by** an independent model tester.

**Symptom.** After a raised retention or a restore, a resend doubled if a redaction rule had been added or removed, or a value erased. The copy could bring the value back.

**Cause.** The search compared the rows as the current rules masked them.

**Fix.** Rows are also equal if they differ only where one has a mask. Applying the former rules is impossible, since an erasure deletes its own.
A rule can also mask the service's name in only one attempt (`masked_service_hides_resent_rows`). For a tenant that has had rules, the search therefore opens the parts of all
services, and compares the names of their blocks like any other text. That costs such a resend more reads of part indexes.

**Test.** `TestTextsAreEqualApartFromMasks`, `TestResendsStoreEachRecordOnce`, and `TestRowsAreFoundAfterARuleHasMaskedTheirService`, which was an expected failure.
