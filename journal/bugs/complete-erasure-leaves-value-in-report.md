# A complete erasure left values in reports

Status: fixed

**Found by** an independent model tester (`complete_erasure_leaves_value_in_report`).

**Symptom.** Reports kept a card number in `triggers[].id`, as a float and in base64, and an address in a regular expression.

**Cause.** Every `id` was exempt, and the search knew none of the spellings that the store writes.

**Fix.** Only the IDs of a document and of its reports are exempt. Prose is also searched with its escapes, floats and base64 decoded. See [masking by
structure](../masking-by-structure.md).

**Cost.** Prose is also decoded and searched in its other spellings; not measured. A trigger's `id` can now be masked.

**Test.** `TestProseLosesEachSpellingThatTheStoreWrites`, `TestDocumentsLoseTheValuesAndKeepTheirStructure`.
